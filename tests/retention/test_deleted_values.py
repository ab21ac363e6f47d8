"""After the deletion of a key's current value, the manual's `follow_state` yields one state for each sequence."""

import asyncio
import re

import listcast

from harness import REPOSITORY, connect_client


def load_follow_state():
    names = {"listcast": listcast}
    (code,) = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs/guides/shared-state.md").read_text(), re.DOTALL)
    exec(code, names)
    return names["follow_state"]


async def collect_states(follower, last_sequence):
    """Returns the states that `follower` yields up to `last_sequence`, by sequence."""
    states = {}
    async with asyncio.timeout(20):
        while last_sequence not in states:
            sequence, state = await anext(follower)
            states[sequence] = dict(state)
    return states


async def test_followers_agree_after_the_deletion_of_a_value(start_cluster):
    nodes, follow_state = start_cluster(3).nodes, load_follow_state()
    current, late = await connect_client(nodes[0]), await connect_client(nodes[1])
    # The window of this client is one event, so its node keeps the further ones.
    limits = listcast.Limits(subscription_window_bytes=2)
    behind = await listcast.connect(data_directory=nodes[2].data_directory, limits=limits)
    async with current, late, behind:
        await current.create_group("room", members=[current.peer_id, late.peer_id, behind.peer_id], is_compact=True)
        followers = [follow_state(client, await client.subscribe(), "room") for client in (current, behind)]
        for follower in followers:
            await collect_states(follower, 0)
        await current.send("room", "hello", key="bob")
        await current.send("room", "offensive", key="alice")
        await collect_states(followers[0], 2)
        await current.delete_message("room", 2)
        assert await current.send("room", "hi", key="carol") == 4

        followers.append(follow_state(late, await late.subscribe(), "room"))
        expected = {1: {"bob": b"hello"}, 2: {"bob": b"hello", "alice": b"offensive"}, 3: {"bob": b"hello"}}
        expected[4] = {"bob": b"hello", "carol": b"hi"}
        for follower in followers:
            states = await collect_states(follower, 4)
            assert states == {sequence: expected[sequence] for sequence in states}
