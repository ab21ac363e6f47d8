"""The acks and subscriptions of peers."""

import time

from .calls import WAIT_TIMEOUT_S, Calls, check, shorten


class Deliveries(Calls):
    def apply_ack(self, group, peer, last_event):
        recipient, membership = group.recipients[peer], last_event.membership
        del recipient.events[: recipient.events.index(last_event) + 1]
        group.mark_droppable_memberships(recipient)
        cursors = {"joined": membership.first_sequence - 1, "left": membership.last_sequence}
        recipient.cursor = last_event.message.sequence if last_event.message else cursors[last_event.kind]

    def run_ack(self, group):
        """Acknowledges a message without its event, as a reader of pages does."""
        peer = self.choose_caller(group.list_members())
        if peer in self.subscriptions:
            self.receive_events(peer)
        events = group.get_recipient(peer).events
        if group.get_recipient(peer).membership and not self.has_aged and self.random.random() < 0.4:
            # After a skip, a higher sequence stands for the last message, and causes a `lost` gap.
            sequence = self.choose_sequence(group)
            if self.may_skip and sequence not in group.messages:
                return None
            answer = self.call(peer, "ack", group=group.name, sequence=sequence)
            if sequence > group.last_sequence:
                return self.expect_error(answer, "invalid_request")
            self.expect_result(answer)
            if covered := [event for event in events if event.message and event.message.sequence <= sequence]:
                self.apply_ack(group, peer, covered[-1])
        elif events := [event for event in events if event.message and not event.membership.may_be_dropped]:
            event = self.random.choice([events[-1], self.random.choice(events)])
            self.expect_result(self.call(peer, "ack", group=group.name, sequence=event.message.sequence))
            self.apply_ack(group, peer, event)

    def match_events(self, group, expected, received):
        """Returns the last expected event that each received one covers, and whether one is still missing."""
        index, covered = 0, []

        def can_skip(event):
            is_replaced = event.message and not group.is_required(event) and event.gap_reason != "purged"
            return is_replaced or event.membership.may_be_dropped

        def is_match(event, item):
            if event.message:
                sequence = item.get("sequence", item.get("first_sequence"))
                return item["type"] in ("message", "gap") and event.message.sequence >= sequence
            name = "first_sequence" if event.kind == "joined" else "last_sequence"
            if event.kind == "joined" and event.membership.may_be_dropped:
                # A later membership can have the same first sequence.
                leaves = [other for other in received[received.index(item) :] if other["type"] == "left"]
                later = [other for other in expected[expected.index(event) + 1 :] if other.kind == "joined"]
                if later and later[0].membership.first_sequence == item.get(name):
                    return (
                        bool(leaves)
                        and leaves[0]["last_sequence"] == event.membership.last_sequence
                        and (len(leaves) > sum(other.kind == "left" for other in expected[expected.index(later[0]) :]))
                    )
            return item["type"] == event.kind and item[name] == getattr(event.membership, name)

        for item in received:
            kind, sequence = item["type"], item.get("sequence", item.get("first_sequence"))
            while index < len(expected) and can_skip(expected[index]) and not is_match(expected[index], item):
                index += 1
            check(index < len(expected), f"unexpected event {shorten(item)}; expected {expected}")
            event = expected[index]
            description = f"got {shorten(item)} instead of {event}; expected {expected}"
            if kind == "gap":
                check(event.gap_reason and sequence <= event.message.sequence, description)
                while (
                    index < len(expected)
                    and expected[index].message
                    and expected[index].message.sequence <= item["last_sequence"]
                ):
                    is_optional = not group.is_required(expected[index])
                    check(expected[index].gap_reason == item["reason"] or is_optional, description)
                    index += 1
                check(expected[index - 1].message.sequence == item["last_sequence"] or self.may_skip, description)
            elif kind == "message":
                check(event.message and event.message.sequence == sequence, description)
                check(not event.gap_reason or not group.is_required(event), description)
                self.check_message(group, item)
                index += 1
            else:
                check(is_match(event, item), description)
                index += 1
            covered.append(expected[index - 1])
        return covered, not all(map(can_skip, expected[index:]))

    def receive_events(self, peer):
        """Waits for all events that the subscription of `peer` is owed, and compares them with the model."""
        stream, passed = self.get_stream(peer), self.subscriptions[peer]
        deadline, quiet_count, results = time.monotonic() + WAIT_TIMEOUT_S, 0, {}
        try:
            while quiet_count < 1:
                event_count = len(stream.events)
                stream._wait_for_items()
                for group in self.groups:
                    received = [
                        e for e in stream.events if e.get("group") == group.name and e["type"] != "left_confirmed"
                    ]
                    expected = [event for event in group.get_recipient(peer).events if event not in passed]
                    results[group.name] = expected, received, *self.match_events(group, expected, received)
                missing = {name: result[0] for name, result in results.items() if result[3]}
                quiet_count = 0 if missing or len(stream.events) > event_count else quiet_count + 1
                check(
                    time.monotonic() < deadline,
                    f"events are missing after {WAIT_TIMEOUT_S} s; {peer} expects {missing}",
                )
            check(self.may_get_long_absence or not stream.list_events("long_absence"), "got long_absence")
            check(not stream.answers, f"got the further answers {stream.answers}")
        finally:
            names = ("sequence", "first_sequence", "last_sequence", "reason", "event_id")
            for event in stream.events:
                self.log.append(
                    f"    {peer} {event['type']} {event.get('group')} {[event[n] for n in names if n in event]}"
                )
            self.counts["events"] += len(stream.events)
            stream.events.clear()
        for expected, received, covered, _ in results.values():
            passed |= dict.fromkeys(expected[: expected.index(covered[-1])] if covered else [])
            for item, event in zip(received, covered, strict=True):
                sequence = item.get("sequence", item.get("last_sequence"))
                passed[event] = {"sequence": sequence} if event.message else {"event_id": item["event_id"]}

    def receive_all_events(self):
        for peer in self.subscriptions:
            self.receive_events(peer)

    def start_subscription(self, peer):
        # A member's node learns of a deletion, a purge or an expiry from a notice.
        time.sleep(max(0, self.last_recall_time + 1 - time.monotonic()))
        self.get_stream(peer).events.clear()
        cursors, passed, acknowledged_gaps = {}, {}, {}
        for group in self.groups:
            events = group.get_recipient(peer).events
            messages = [event for event in events if event.message and not event.membership.may_be_dropped]
            if messages and self.random.random() < 0.25:
                event = self.random.choice(messages)
                cursors[group.name] = event.message.sequence
                passed |= dict.fromkeys(events[: events.index(event) + 1])
            elif (membership := group.get_recipient(peer).membership) and self.random.random() < 0.2:
                cursor = group.get_recipient(peer).cursor
                if sequences := [s for s in group.messages if membership.first_sequence <= s <= cursor]:
                    cursors[group.name] = self.random.choice(sequences[:-1] or [membership.first_sequence - 1])
                    acknowledged_gaps[group.name] = cursor
        self.expect_result(self.call(peer, "subscribe", prefix=self.prefix, cursors=cursors, takeover=True))
        stream, deadline = self.get_stream(peer), time.monotonic() + WAIT_TIMEOUT_S
        while acknowledged_gaps:
            check(time.monotonic() < deadline, f"{peer} has got no acknowledged gap for {acknowledged_gaps}")
            stream._wait_for_items()
            for event in list(stream.events):
                if (name := event.get("group")) in acknowledged_gaps:
                    check(event.get("reason") == "acknowledged", f"got {shorten(event)} instead of an acknowledged gap")
                    check(event["first_sequence"] == cursors[name] + 1, f"{event} does not follow the cursor")
                    check(event["last_sequence"] == acknowledged_gaps.pop(name), f"{event} does not end at the ack")
                    stream.events.remove(event)
        self.subscriptions[peer] = passed

    def run_subscription(self, _group):
        peer = self.choose_caller()
        if peer not in self.subscriptions:
            self.start_subscription(peer)
        self.receive_events(peer)
        passed = self.subscriptions[peer]
        for group in self.groups:
            events = group.get_recipient(peer).events
            candidates = [event for event in events if passed.get(event) and not event.membership.may_be_dropped]
            if candidates and self.random.random() < 0.75:
                event = self.random.choice([candidates[-1], self.random.choice(candidates)])
                earlier = [other.message.sequence for other in events[: events.index(event)] if other.message]
                fields = ({"sequence": earlier[-1]} if earlier else {}) | passed[event]
                if self.random.random() < 0.5:
                    self.expect_result(self.call(peer, "ack", group=group.name, **fields))
                else:
                    self.log.append(f"{peer} ack {group.name} {fields} without an id")
                    self.get_stream(peer).send_requests({"op": "ack", "group": group.name} | fields)
                    self.expect_result(self.call(peer, "flush_acks", groups=[group.name]))
                self.apply_ack(group, peer, event)
        if self.random.random() < 0.6:
            self.expect_result(self.call(peer, "unsubscribe"))
            del self.subscriptions[peer]
