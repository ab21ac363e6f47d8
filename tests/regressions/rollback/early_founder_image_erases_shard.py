"""One disk of five goes back to an image from before the second node joined. No group or saved message may be lost.

`--control` takes the image after all five nodes have joined.
"""

import contextlib
import random
import shutil
import signal
import threading
import time

from support import IS_CONTROL, Cluster, compare_deliveries, replace_directory, run_script, wait_until

GROUP_COUNT, MESSAGE_COUNT, RESTORE_COUNT = 64, 5, 6


def copy_disk(node, image_directory):
    node.process.send_signal(signal.SIGSTOP)
    shutil.copytree(node.directory, image_directory)
    node.process.send_signal(signal.SIGCONT)


def list_lost_groups(node, groups):
    return [group for group in groups if node.send_http("GET", f"/v1/groups/{group}")[0] == 404]


def send_background_load(node, groups):
    """Keeps every shard busy, through groups that the check does not read."""
    with contextlib.suppress(OSError):
        while True:
            for group in random.sample(groups, 2):
                node.send_message(group, b"hi")
            time.sleep(0.02)


def main():
    with Cluster(0) as cluster:
        image_directory, founder = cluster.directory / "image", cluster.add_node()
        time.sleep(2)
        if not IS_CONTROL:
            copy_disk(founder, image_directory)
        other_nodes = [cluster.add_node() for _ in range(4)]
        sender, member = cluster.add_node(is_storage=False), cluster.add_node(is_storage=False)
        cluster.wait_until_settled()
        if IS_CONTROL:
            copy_disk(founder, image_directory)
        groups = [f"group-{index}" for index in range(GROUP_COUNT)]
        for group in groups:
            sender.create_group(group, [member])
        saved = sender.send_messages(groups, MESSAGE_COUNT)
        for node in other_nodes:
            load_groups = [f"load-{node.index}-{index}" for index in range(32)]
            for group in load_groups:
                node.create_group(group, [])
            threading.Thread(target=send_background_load, args=(node, load_groups), daemon=True).start()
        time.sleep(1)
        for _ in range(RESTORE_COUNT):
            founder.stop_process(signal.SIGKILL)
            replace_directory(founder, image_directory)
            founder.start_process(seeds=[founder.address])
            time.sleep(3)
            wait_until(lambda: cluster.get_status().get("under_replicated_shard_count") == 0, 60)
            time.sleep(5)
            if lost_groups := list_lost_groups(sender, groups):
                break
        expected, actual, is_bug = compare_deliveries(member, saved, 30)
        return (
            f"no lost group; {expected}",
            f"{len(lost_groups)} lost groups; {actual}",
            is_bug or bool(list_lost_groups(sender, groups) or lost_groups),
        )


run_script(main)
