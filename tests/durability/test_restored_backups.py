"""Restores copies of data directories. The storage nodes stop in turn under load, so their copies differ."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from harness import find_delivery_error, get_messages, poll_until, require

GROUPS = [f"group-{index}" for index in range(8)]


def back_up_under_load(cluster):
    """Leaves the storage nodes stopped, and returns the messages that were saved before."""
    member, saved = cluster.member_nodes[0], {}

    def send_messages(group):
        for index in itertools.count():
            if not any(node.is_running() for node in cluster.storage_nodes):
                return
            status, answer = member.send_message(group, f"{group}/{index}", None, 1000)
            if status == 200:
                saved[group, answer["sequence"]] = f"{group}/{index}".encode()
            time.sleep(0.05)

    for group in GROUPS:
        member.create_group(group, [member])
    with ThreadPoolExecutor(len(GROUPS)) as executor:
        loads = [executor.submit(send_messages, group) for group in GROUPS]
        try:
            for node in cluster.storage_nodes:
                time.sleep(1.5)
                node.stop_process()
                node.copy_data_directory()
        finally:
            cluster.kill_nodes(cluster.storage_nodes)
    for load in loads:
        load.result()
    require({group for group, _ in saved} == set(GROUPS), f"the load has saved only {sorted(saved)}")
    return saved


def start_until_live(node, seeds=None):
    node.start_process(seeds)
    require(poll_until(lambda: node.send_http("GET", "/livez")[0] == 200, 20), f"the API of {node} does not start")


def assert_saved_messages_arrive(member, saved):
    """A send of unknown outcome may arrive too."""
    events = member.receive_through(saved, 30)
    unknown_sends = {key: payload for key, payload in get_messages(events).items() if key not in saved}
    assert find_delivery_error(events, saved | unknown_sends) is None


def test_each_of_three_restores_delivers_every_message_of_backup(start_cluster):
    """The recovery starts as soon as every node serves its API."""
    cluster = start_cluster(5, 1)
    nodes, (member,) = cluster.storage_nodes, cluster.member_nodes
    saved = back_up_under_load(cluster)
    cluster.start_nodes(nodes)
    member.wait_until_ready()
    member.save_messages(GROUPS, 5, label="undone")
    for node in nodes[:3]:
        cluster.stop_nodes(cluster.nodes)
        node.create_successor_secret()
        for restored_node in nodes:
            restored_node.restore_image()
            start_until_live(restored_node)
        node.run_command("cluster", "recover", "--accept-data-loss")
        member.start()
        assert_saved_messages_arrive(member, saved)


def test_restore_on_new_addresses_with_seeds_last_delivers_every_message_of_backup(start_cluster):
    """Of the member, only `identity.key` is kept."""
    cluster = start_cluster(7, 1)
    nodes, (member,) = cluster.storage_nodes, cluster.member_nodes
    saved = back_up_under_load(cluster)
    member.kill_process()
    member.erase_disk()
    member.create_successor_secret()
    for node in cluster.nodes:
        node.address = node.api_address = node.address.replace("127.0.1.", "127.0.2.")
    seeds = [node.address for node in nodes[:3]]
    for node in nodes[3:] + nodes[:3]:
        time.sleep(20 if node is nodes[0] else 0)
        start_until_live(node, seeds)
    nodes[0].run_command("cluster", "recover", "--accept-data-loss")
    member.start()
    assert_saved_messages_arrive(member, saved)
