"""The purge of a name with many archived former members times out repeatedly, also if the disks are not full.

Three storage hosts with default settings. A name is created with 100,000 offline members, sent to and deleted,
GENERATION_COUNT times. Its next group and four others then fill the disks, and the operator purges the name.
With --control, the deleted groups have one member each.
"""

import random
import time

from support import (
    IS_CONTROL,
    Cluster,
    Stream,
    encode_base64,
    get_parameter,
    print_line,
    run_script,
    wait_until,
)

MEMBER_COUNT = 1 if IS_CONTROL else 100_000
PAYLOAD = encode_base64(bytes(4000))


def fill_groups(stream, names):
    for _ in range(get_parameter("ROUND_COUNT", 40)):
        sends = ({"op": "send", "group": names[index % len(names)], "payload": PAYLOAD} for index in range(1000))
        if "ok" not in stream.run_pipeline(sends):
            return
        time.sleep(0.2)


def main():
    with Cluster() as cluster:
        nodes = [cluster.add_node(100) for _ in range(3)]
        sender = cluster.add_node(arguments=["--no-storage"])
        cluster.wait_replicated()
        stream, generator = Stream(sender), random.Random(1)
        for _ in range(get_parameter("GENERATION_COUNT", 6)):
            members = [f"{generator.getrandbits(128):032x}" for _ in range(MEMBER_COUNT)]
            requests = [
                {"op": "create", "group": "g", "members": members},
                {"op": "send", "group": "g", "payload": PAYLOAD},
                {"op": "delete", "group": "g"},
            ]
            assert stream.run_pipeline(requests, window=1) == {"ok": 3}
            time.sleep(3)
        creations = ({"op": "create", "group": name, "members": ["ab" * 16]} for name in "gabcd")
        assert stream.run_pipeline(creations) == {"ok": 5}
        fill_groups(stream, "g")
        fill_groups(stream, "abcd")
        headers = {"Authorization": f"Bearer {sender.get_token('operator.token')}"}
        start_time, statuses = time.monotonic(), []
        while 200 not in statuses and len(statuses) < 8:
            statuses.append(sender.send_http("POST", "/v1/groups/g/purge", headers=headers)[0])
            print_line(
                statuses,
                "free MiB per disk:",
                [node.get_free_mib() for node in nodes],
                cluster.get_health(),
            )
        is_sending = wait_until(
            lambda: sender.send_http("POST", "/v1/groups/a/messages", b"x")[0] == 200,
            30,
            1,
        )
        return (
            statuses == [200] and is_sending,
            "purge statuses [200], sends resume: True",
            f"purge statuses {statuses}, sends resume: {is_sending}, after {time.monotonic() - start_time:.0f} s",
        )


run_script(main)
