"""Release 0.1.0 stored neither the payload's digest with an idempotency key, nor that a group was deleted.

LISTCAST_OLD_BINARY is a build of bfec22c. `--control` writes the data with the current release.
"""

from support import BINARY, IS_CONTROL, OLD_BINARY, Cluster, require, run_script


def main():
    with Cluster(2, binary=BINARY if IS_CONTROL else OLD_BINARY) as cluster:
        admin, member = cluster.nodes
        for group, members in (("keyed", []), ("emptied", [member])):
            admin.create_group(group, members)
            require(admin.send_message(group, b"first", "key")[0] == 200, f"cannot send to {group}")
        status, answer = admin.send_http("DELETE", f"/v1/groups/emptied/members/{member.peer_id}")
        require(status == 200, f"cannot remove the member: {answer}")
        cluster.upgrade_nodes()
        status, _ = admin.send_message("keyed", b"second", "key")
        page = admin.send_http("GET", "/v1/groups/emptied/messages", role="api")[1]
        actual = (status, len(page["messages"]))
        return "(status of another payload, messages that the admin reads) = (409, 1)", actual, actual != (409, 1)


run_script(main)
