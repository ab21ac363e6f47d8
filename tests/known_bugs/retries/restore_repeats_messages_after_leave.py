"""After the documented restore, a running subscription delivers messages a second time if its peer had left their group.

With --control, the peers do not leave.
"""

import shutil
import time

from support import IS_CONTROL, Cluster, Driver, get_driver_commands, run_check


def restart_nodes(nodes, change_directory):
    for node in nodes:
        node.process.terminate()
    for node in nodes:
        node.process.wait(30)
        change_directory(node.data_directory)
    for node in nodes:
        node.start(False)


def save_image(path):
    shutil.copytree(path, path.with_suffix(".image"), ignore=shutil.ignore_patterns("*.sock", "reserve"))


def restore_image(path):
    shutil.rmtree(path)
    shutil.copytree(path.with_suffix(".image"), path)


def process_events(driver, timeout):
    while event := driver.receive_event(timeout):
        if event["type"] == "message":
            driver.call("ack_durably", group="room", sequence=event["sequence"])


def detect_bug():
    with Cluster() as cluster:
        storage_nodes, admin = list(cluster.nodes), cluster.nodes[0]
        members = {language: cluster.add_member() for language in get_driver_commands()}
        admin.create_group("room", [admin, *members.values()])
        expected = [admin.send_message("room", f"deposit-{number}") for number in range(3)]
        restart_nodes(storage_nodes, save_image)
        for node in storage_nodes:
            node.wait_until_ready()
        drivers = {language: Driver(language, node, node.address) for language, node in members.items()}
        for driver in drivers.values():
            driver.call("subscribe")
            while driver.receive_message(30)["sequence"] < expected[-1]:
                pass
            driver.call("ack_durably", group="room", sequence=expected[-1])
            if not IS_CONTROL:
                driver.call("leave", group="room")
            process_events(driver, 2)
        restart_nodes(storage_nodes, restore_image)
        time.sleep(2)
        admin.run_command("cluster", "recover", "--accept-data-loss", check=True)
        expected.append(admin.send_message("room"))
        time.sleep(8)
        has_bug = False
        for language, driver in drivers.items():
            process_events(driver, 2)
            sequences = [event["sequence"] for event in driver.events if event["type"] == "message"]
            print(
                f"{language}: expected {expected}, got {[event.get('sequence') or event['type'] for event in driver.events]}"
            )
            if expected[-1] not in sequences:
                raise RuntimeError(f"the {language} client has not received sequence {expected[-1]}")
            has_bug |= sequences != expected
        return has_bug


run_check(detect_bug)
