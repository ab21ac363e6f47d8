"""A persistent MQTT session as a member."""

import contextlib
import itertools
import json
import queue
import time

from harness import poll_until
from harness.mqtt import MqttClient

from .calls import WAIT_TIMEOUT_S, Calls, UnknownOutcomeError, check, shorten

GAP_TOPIC = "$listcast/gap"
DEVICE_ID_PREFIX = "de71ce0000"


class Devices(Calls):
    def list_device_errors(self, group, items):
        """Returns what `items` lack, and fails if they have anything that the device is not owed."""
        events = [event for peer in self.device_ids for event in group.get_recipient(peer).events]
        sequences = [item["sequence"] for item in items if "sequence" in item]
        check(sequences == sorted(set(sequences)), f"the device's messages are out of order: {sequences}")
        owed = {event.message.sequence: event for event in events if event.message}
        for item in (item for item in items if "sequence" in item):
            event = owed.get(item["sequence"])
            check(event and not (event.gap_reason and group.is_required(event)), f"the device is not owed {item}")
            check(item["payload"] == event.message.payload and not event.message.is_deleted, f"wrong payload: {item}")
        gaps = [item for item in items if item.get("reason") in ("expired", "purged")]
        for gap in gaps:
            covered = [e for s, e in owed.items() if gap["first_sequence"] <= s <= gap["last_sequence"]]
            is_valid = all(event.gap_reason == gap["reason"] or not group.is_required(event) for event in covered)
            check(is_valid and any(event.gap_reason for event in covered), f"{gap} does not fit {events}")
        errors = [
            event
            for sequence, event in owed.items()
            if group.is_required(event)
            and (event.gap_reason or not event.message.is_deleted)
            and sequence not in sequences
            and not any(gap["first_sequence"] <= sequence <= gap["last_sequence"] for gap in gaps)
        ]
        has_left, has_notice = any(e.kind == "left" for e in events), any(i.get("reason") == "removed" for i in items)
        check(has_left or not has_notice, "the device has got a false notice of its removal")
        return errors + ["removed"] * (has_left and not has_notice)

    def is_device_current(self, group):
        """Returns whether the shard has saved the device's acks of all that it is owed."""
        events = [event for peer in self.device_ids for event in group.get_recipient(peer).events if event.message]
        if not events:
            return True
        sequence = events[-1].message.sequence
        if group.is_live and sequence >= group.first_sequence and sequence > group.dropped_through:
            answer = self.call(None, "receipts", is_logged=False, group=group.name, sequence=sequence)
            return self.device_ids[0] not in answer.get("pending", [])
        holders = self.call(None, "backlog", is_logged=False, group=group.name).get("backlog_holders", [])
        return all(holder["peer_id"] not in self.device_ids for holder in holders)

    def receive_device_events(self, client):
        items, deadline = {group.name: [] for group in self.groups}, time.monotonic() + WAIT_TIMEOUT_S
        while True:
            errors = [error for group in self.groups for error in self.list_device_errors(group, items[group.name])]
            if not errors and all(map(self.is_device_current, self.groups)) and client.messages.empty():
                break
            check(time.monotonic() < deadline, f"the device lacks {errors}, or its acks are not saved")
            with contextlib.suppress(queue.Empty):
                message = client.messages.get(timeout=0.1)
                if message.topic == GAP_TOPIC:
                    item = json.loads(message.payload)
                else:
                    metadata = dict(message.properties.UserProperty)
                    item = {
                        "group": metadata["group"],
                        "sequence": int(metadata["position"]),
                        "payload": message.payload,
                    }
                self.log.append(f"    device {shorten(item)}")
                self.counts["device events"] += 1
                items[item["group"]].append(item)
        for group, peer in itertools.product(self.groups, self.device_ids):
            if events := group.get_recipient(peer).events:
                self.apply_ack(group, peer, events[-1])

    def run_device(self, group):
        """Connects the MQTT session, which catches up and may change its subscription. It is absent otherwise."""
        if self.crowds or self.has_aged:
            return
        self.log.append("device connects")
        client = MqttClient(self.get_operator(), self.prefix, UserProperty=[("listcast-metadata", "true")])
        try:
            if client.code:
                raise UnknownOutcomeError(f"the CONNECT has ended with {client.code:#x}")
            check(client.is_session_present or not self.device_ids, "the device has lost its session")
            self.receive_device_events(client)
            if group.is_live:
                self.change_subscription(client, group)
            client.disconnect()
        finally:
            client.paho.loop_stop()

    def change_subscription(self, client, group):
        topic_filter = f"{group.name}/#"
        if not set(self.device_ids) & set(group.list_members()):
            codes = [client.subscribe(GAP_TOPIC), client.subscribe(topic_filter, retainHandling=2)]
            self.log.append(f"device subscribes to {group.name} -> {codes}")
            check(codes == [1, 1], f"the subscribes have ended with {codes}")
            members = self.call(None, "members", group=group.name)["members"]
            self.device_ids = [item["peer_id"] for item in members if item["peer_id"].startswith(DEVICE_ID_PREFIX)]
            check(len(self.device_ids) == 1, "the device is no member")
            group.add_member(self.device_ids[0])
            group.get_recipient(self.device_ids[0]).events.clear()
        elif self.random.random() < 0.2:
            self.log.append(f"device unsubscribes from {group.name}")
            client.unsubscribe(topic_filter)
            group.drop_recipient(self.device_ids[0])
            is_member = lambda: self.call(None, "groups", prefix=group.name, member=self.device_ids[0])["groups"]  # noqa: E731
            check(poll_until(lambda: not is_member(), WAIT_TIMEOUT_S), "the device stays a member")

    def run_device_removal(self, group):
        for peer in set(self.device_ids) & set(group.list_members()):
            self.expect_result(self.call(None, "leave", group=group.name, peer=peer), last_sequence=group.last_sequence)
            group.remove_member(peer)
