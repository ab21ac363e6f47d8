"""The manual's `follow_state` yields one state for each sequence, also after a retained value has expired."""

import asyncio
import re

import listcast

from harness import REPOSITORY, connect_client, require
from harness.mqtt import MqttClient, add_edge


def load_follow_state():
    names = {"listcast": listcast}
    (code,) = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs/guides/shared-state.md").read_text(), re.DOTALL)
    exec(code, names)
    return names["follow_state"]


async def read_state_at(follower, expected_sequence):
    async with asyncio.timeout(20):
        async for sequence, state in follower:
            if sequence >= expected_sequence:
                return sequence, dict(state)


async def test_followers_agree_after_an_expiry(start_cluster):
    cluster, follow_state = start_cluster(init_arguments=["--replicas=1"]), load_follow_state()
    edge, member = add_edge(cluster, "--mqtt-anonymous"), cluster.add_member()
    edge.create_group("presence", [edge, member])
    device = MqttClient(edge, "phone")
    require(device.publish("presence/carol", "online", retain=True) == 0, "a refusal")
    async with await connect_client(edge) as early, await connect_client(member) as late:
        early_follower = follow_state(early, await early.subscribe(), "presence")
        await read_state_at(early_follower, 1)
        # The follower reads the state again at its `joined`, which precedes this message.
        require(device.publish("presence/dave", "online", retain=True) == 0, "a refusal")
        await read_state_at(early_follower, 2)
        require(device.publish("presence/alice", "online", retain=True, MessageExpiryInterval=2) == 0, "a refusal")
        await read_state_at(early_follower, 3)
        await asyncio.sleep(5)
        require(device.publish("presence/bob", "online", retain=True) == 0, "a refusal")
        last_sequence = (await late.describe_group("presence")).last_sequence
        late_follower = follow_state(late, await late.subscribe(), "presence")
        early_state = await read_state_at(early_follower, last_sequence)
        assert early_state == await read_state_at(late_follower, last_sequence)
