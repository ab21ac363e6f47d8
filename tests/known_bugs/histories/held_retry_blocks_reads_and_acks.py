"""After the upgrade of full disks, a peer must be able to read and acknowledge pages while it retries its unknown sends.

TIMEOUT_MS (default 60,000) is the timeout of the retries. `--control` leaves them out. Needs LISTCAST_PREVIOUS_BINARY.
"""

import base64
import collections
import os
import signal
import threading
import time

from support import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, Stream, print_line, run_script

GROUPS = [f"group-{index}" for index in range(16)]
PAYLOAD = base64.b64encode(os.urandom(4000)).decode()


def send_batch(sender, numbers, timeout_ms=3000):
    stream, items = Stream(sender, 70), []
    send = {"op": "send", "payload": PAYLOAD, "timeout_ms": timeout_ms}
    stream.send_requests(
        *(send | {"id": number, "group": GROUPS[number % 16], "idempotency_key": str(number)} for number in numbers)
    )
    while len(items) < len(numbers):
        items += stream.receive_items()
    stream.close()
    saved = {item["id"]: (GROUPS[item["id"] % 16], item["sequence"]) for item in items if item["type"] == "result"}
    return saved, {item["id"] for item in items if item.get("outcome") == "unknown"}


threading.excepthook = lambda error: issubclass(error.exc_type, ConnectionError) or threading.__excepthook__(error)


def main() -> tuple[str, dict, bool]:
    sizes = [int(size) for size in os.environ.get("DISK_SIZES_MIB", "300,64,64").split(",")]
    with Cluster(len(sizes), 1, binary=PREVIOUS_BINARY, disk_mib=sizes) as cluster:
        member = cluster.member_nodes[0]
        for group in GROUPS + [f"other-{index}" for index in range(4)]:
            member.create_group(group, [member])
        saved, unknown, next_number, failed_round_count = {}, set(), 0, 0
        while failed_round_count < 3:
            results, unknown_numbers = send_batch(member, range(next_number, next_number + 160), 1500)
            saved, unknown, next_number = saved | results, unknown | unknown_numbers, next_number + 160
            failed_round_count = 0 if results else failed_round_count + 1
            time.sleep(0.02)
        print_line(len(saved), "acknowledged and", len(unknown), "unknown under 11f5469")
        cluster.stop_nodes(cluster.nodes, signal.SIGKILL)
        for node in cluster.nodes:
            node.binary = BINARY
            node.start_process()
        member.wait_until_ready()
        retried = {}

        def retry_sends(duration_s, timeout_ms):
            deadline = time.monotonic() + duration_s
            while time.monotonic() < deadline and (numbers := sorted(unknown - retried.keys())[:400]):
                retried.update(send_batch(member, numbers, timeout_ms)[0])
                time.sleep(0.05)
            print_line(len(retried), "retries acknowledged")

        time.sleep(8)
        if not IS_CONTROL:
            threading.Thread(
                target=retry_sends, args=(200, int(os.environ.get("TIMEOUT_MS", 60000))), daemon=True
            ).start()
        time.sleep(1)
        counts = collections.Counter()

        def consume_pages(group):
            stream, after = Stream(member, 15), 0

            def call_operation(**fields):
                stream.send_requests({"id": 1, "group": group} | fields)
                while not (items := stream.receive_items()):
                    pass
                counts[fields["op"], items[0].get("code")] += 1
                return items[0]

            while True:
                page = call_operation(op="messages", after=after)
                if page.get("messages"):
                    after = page["messages"][-1]["sequence"]
                    counts["read"] += len(page["messages"])
                    call_operation(op="ack", sequence=after)
                elif "messages" in page:
                    return

        for group in GROUPS:
            threading.Thread(target=consume_pages, args=(group,), daemon=True).start()
        for _ in range(5):
            time.sleep(8)
            print_line(dict(counts), len(retried))
        return f"at least {len(saved)} messages are read in 40 s", dict(counts), counts["read"] < len(saved)


run_script(main)
