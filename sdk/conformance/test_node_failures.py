"""All clients share one group while storage nodes, their own ones included, are killed and restarted."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from unittest.mock import ANY

from harness import DRIVER_COMMANDS, Driver, encode_payload, get_result, start_host_cluster, wait_until

GROUP = "room"
BATCH_SIZE = 20


class Participant:
    """A client that pipelines sends, and receives and acknowledges messages, until it is stopped."""

    def __init__(self, language, node):
        self.language = language
        self.node = node
        self.client = Driver(DRIVER_COMMANDS[language])
        self.sent_messages = []
        self.received_events = []

    def exchange_messages(self, stop_event):
        while not stop_event.is_set():
            payloads = [f"{self.language} {len(self.sent_messages) + index}" for index in range(BATCH_SIZE)]
            futures = [self.client.start_send(GROUP, payload) for payload in payloads]
            self.receive_events(BATCH_SIZE)
            for payload, future in zip(payloads, futures, strict=True):
                message = {
                    "sequence": get_result(future),
                    "sender": self.node.peer_id,
                    "payload": encode_payload(payload),
                    "saved_at_ms": ANY,
                }
                self.sent_messages.append({"type": "message", "group": GROUP, **message})
            self.receive_events(self.sent_messages[-1]["sequence"] - len(self.received_events))
            stop_event.wait(0.002)

    def receive_events(self, count):
        self.received_events += self.client.call("receive", count=max(count, 0))
        self.client.call("ack", group=GROUP, sequence=len(self.received_events))


def wait_for_progress(participants, workers):
    targets = [len(participant.sent_messages) + 2 * BATCH_SIZE for participant in participants]

    def check_progress():
        for worker in filter(lambda worker: worker.done(), workers):
            worker.result()
        return all(len(each.sent_messages) >= target for each, target in zip(participants, targets, strict=True))

    wait_until(check_progress, "each client to complete two more batches")


def test_node_failures_show_only_as_delays(tmp_path):
    with (
        start_host_cluster(tmp_path) as cluster,
        ThreadPoolExecutor(len(DRIVER_COMMANDS)) as executor,
        ExitStack() as exit_stack,
    ):
        participants = [Participant(*pair) for pair in zip(DRIVER_COMMANDS, cluster.storage_nodes, strict=False)]
        for participant in participants:
            exit_stack.callback(participant.client.kill)
            get_result(participant.client.start_connect(data_directory=str(participant.node.data_directory)))
        members = [participant.node.peer_id for participant in participants]
        participants[0].client.call("create", group=GROUP, members=members, open=False)
        for participant in participants:
            participant.client.call("subscribe")
            assert participant.client.call("receive", count=1)[0]["type"] == "joined"

        stop_event = threading.Event()
        workers = [executor.submit(participant.exchange_messages, stop_event) for participant in participants]
        # One of the killed nodes is the group's primary, and another one leads the controllers.
        faults = [(node, signal.SIGKILL) for node in cluster.storage_nodes]
        faults += [(participant.node, signal.SIGTERM) for participant in participants]
        for node, signal_number in faults:
            wait_for_progress(participants, workers)
            node.stop_process(signal_number)
            wait_for_progress([participant for participant in participants if participant.node is not node], workers)
            node.start()
            cluster.wait_until_settled()
        wait_for_progress(participants, workers)
        stop_event.set()
        for worker in workers:
            worker.result()

        messages = [message for participant in participants for message in participant.sent_messages]
        messages.sort(key=lambda message: message["sequence"])
        assert [message["sequence"] for message in messages] == list(range(1, len(messages) + 1))
        assert cluster.storage_nodes[0].get_json(f"/v1/groups/{GROUP}")["last_sequence"] == len(messages)
        for participant in participants:
            sequences = [message["sequence"] for message in participant.sent_messages]
            assert sequences == sorted(sequences), f"the sends of {participant.language} are not in call order"
            participant.receive_events(len(messages) - len(participant.received_events))
            assert participant.received_events == messages, f"{participant.language} received other messages"
