"""The first node starts from an image from before the second joined, beside empty nodes. An application subscribes with
its cursors from the first cluster, without the optional `cluster_id`. It must get every saved message, a gap or an error.

IMAGE=init takes the image before the first start, IMAGE=started after it. `--control` passes the `cluster_id`.
"""

import shutil
import signal

from support import IS_CONTROL, Cluster, get_messages, get_parameter, print_line, require, run_script, summarize_events

IMAGE = get_parameter("IMAGE", "started")


class ImagedCluster(Cluster):
    def add_node(self, seeds=None, **options):
        node = self.create_node(**options)
        if node.index == 0 and IMAGE == "init":
            node.save_image()
        node.start_process(seeds)
        node.wait_until_ready()
        if node.index == 0 and IMAGE == "started":
            node.save_image()
        return node


def send_payloads(founder, prefix, count):
    founder.create_group("room", [founder])
    require(
        all(founder.send_message("room", f"{prefix}-{index}".encode())[0] == 200 for index in range(count)),
        "cannot send",
    )


def main():
    with ImagedCluster(3) as cluster:
        founder = cluster.nodes[0]
        send_payloads(founder, "old", 3)
        require(
            len(get_messages(founder.receive_events(lambda events: len(get_messages(events)) == 3, 10))) == 3,
            "no delivery",
        )
        cluster_id = founder.get_cluster_id()
        cluster.stop_nodes(cluster.nodes, signal.SIGKILL)
        founder.restore_image()
        for node in cluster.nodes:
            if node is not founder:
                shutil.rmtree(node.directory)
            node.start_process()
            node.wait_until_ready()
        cluster.wait_until_settled()
        print_line("cluster_id before and after:", cluster_id, founder.get_cluster_id())
        send_payloads(founder, "new", 5)
        fields = {"cluster_id": cluster_id} if IS_CONTROL else {}
        events = founder.receive_events(lambda events: ("room", 5) in get_messages(events), 8, {"room": 3}, **fields)
        is_noticed = any(event["type"] in ("error", "gap") for event in events)
        return (
            "new-0 to new-4, a gap or an error",
            summarize_events(events),
            not is_noticed and len(get_messages(events)) < 5,
        )


run_script(main)
