"""A keyed retry from before the upgrade must get its first sequence, also if all members have joined after the send.

LISTCAST_PREVIOUS_BINARY is a build of 11f5469. `--control` writes the data with the current release.
"""

import os

from support import BINARY, IS_CONTROL, Cluster, require, run_script


def main() -> tuple[str, object, bool]:
    with Cluster(2, 0, binary=BINARY if IS_CONTROL else os.environ["LISTCAST_PREVIOUS_BINARY"]) as cluster:
        admin, member = cluster.nodes
        admin.create_group("room", [])
        require(admin.send_message("room", "first", "key")[0] == 200, "cannot send")
        require(admin.send_http("PUT", f"/v1/groups/room/members/{member.peer_id}")[0] == 200, "cannot join")
        cluster.upgrade_nodes()
        status, answer = admin.send_message("room", "first", "key")
        return "the retry is acknowledged", answer, status != 200


run_script(main)
