"""The operations that read groups."""

from .calls import Calls, check
from .state import Recipient

DEFAULT_RETENTION_MS = 86_400_000


class Reads(Calls):
    def read_all_pages(self, peer, group):
        items, after = [], 0
        while after is not None:
            page = self.call(peer, "messages", group=group.name, after=after)
            self.expect_result(page)
            items, after = items + page["messages"], page["next_after"]
        return items

    def start_read(self, group):
        caller = self.choose_caller(group.list_members()) if self.random.random() < 0.85 else None
        bounds = group.get_readable(caller) if group.is_live else None
        return caller, bounds, None if bounds else "not_member" if group.is_live else "group_not_found"

    def choose_page_limit(self, group):
        return self.random.choice([1, 2, 5, 100] if len(group.messages) < 100 else [37, 100, 1000])

    def run_pages(self, group):
        (caller, bounds, error), limit = self.start_read(group), self.choose_page_limit(group)
        is_backward = self.random.random() < 0.5
        start = self.choose_sequence(group) if self.random.random() < 0.5 else "latest" if is_backward else 0
        position, sequences, remaining_counts = start, [], []
        while position is not None:
            page = self.call(
                caller, "messages", group=group.name, limit=limit, **{"before" if is_backward else "after": position}
            )
            if error:
                return self.expect_error(page, error)
            self.expect_result(page)
            page_sequences = [item["sequence"] for item in page["messages"]]
            check(page_sequences == sorted(set(page_sequences)) and len(page_sequences) <= limit, "invalid page")
            for item in page["messages"]:
                self.check_message(group, item)
            if not is_backward and not group.settings["compact"]:
                following = [s for s in group.messages if s > position]
                is_gone = (following and following[0] not in bounds[0]) or position + 1 < group.first_sequence
                shows_hole = page["first_available_sequence"] > position + 1
                check(
                    shows_hole == bool(is_gone) or (self.may_skip and position < group.first_sequence),
                    "wrong first_available_sequence",
                )
            sequences = page_sequences + sequences if is_backward else sequences + page_sequences
            remaining_counts.append((len(sequences), page["remaining_count"]))
            position = page["next_before" if is_backward else "next_after"]
            check(len(remaining_counts) < 3000, "the pages do not end")
        is_in_range = lambda s: start == "latest" or (s < start if is_backward else s > start)  # noqa: E731
        required, allowed = (set(filter(is_in_range, bound)) for bound in bounds)
        check(sequences == sorted(set(sequences)), f"the pages overlap: {sequences}")
        check(required <= set(sequences), f"the pages lack {sorted(required - set(sequences))}")
        check(set(sequences) <= allowed, f"the pages must not have {sorted(set(sequences) - allowed)}")
        if required == allowed:
            check(all(count + rest == len(sequences) for count, rest in remaining_counts), "wrong remaining_count")

    def run_state(self, group):
        (caller, _, error), limit, entries, fields = self.start_read(group), self.choose_page_limit(group), [], {}
        while True:
            page = self.call(caller, "state", group=group.name, limit=limit, **fields)
            if error or not group.settings["compact"]:
                return self.expect_error(page, error or "invalid_request")
            self.expect_result(page, last_sequence=group.last_sequence)
            entries += page["entries"]
            if page["next_after"] is None:
                break
            fields = {"after": page["next_after"]}
        for item in entries:
            self.check_message(group, item)
        expected = [message.sequence for _, message in sorted(group.latest.items()) if not message.is_removal]
        check([item["sequence"] for item in entries] == expected, f"expected the values {expected}")

    def run_unread_count(self, group):
        caller, bounds, error = self.start_read(group)
        recipient = group.get_recipient(caller) if caller else Recipient()
        if (recipient.membership or (recipient.last_ended and not group.has_expired)) and self.random.random() < 0.6:
            if any(event.membership.may_be_dropped for event in recipient.events):
                return
            cursor, answer = recipient.cursor, self.call(caller, "unread_counts", groups=[group.name])
        else:
            cursor = self.choose_sequence(group)
            answer = self.call(caller, "unread_counts", cursors={group.name: cursor})
        self.expect_result(answer)
        [item] = answer["groups"]
        check(item["error"] == error, f"expected the error {error}")
        if not error:
            lower, upper = (sum(s > cursor and not group.messages[s].is_deleted for s in bound) for bound in bounds)
            check(lower <= item["unread_count"] <= upper, f"expected an unread count of {lower} to {upper}")
            check(item["last_sequence"] == group.last_sequence, "wrong last_sequence")

    def get_lag_bounds(self, group, peer):
        allowed = group.get_retained()[1]
        events = list(group.iter_owed_events(peer))
        lower = sum(group.is_required(event) for event in events)
        return lower, sum(event.message.sequence in allowed for event in events)

    def run_show(self, group):
        op, (required, allowed) = self.random.choice(["show", "backlog"]), group.get_retained()
        answer = self.call(self.choose_caller(), op, group=group.name)
        if not group.is_live and (op == "show" or not required):
            return check(answer.get("code") == "group_not_found" or op == "backlog", "expected group_not_found")
        self.expect_result(
            answer, member_count=len(self.expand_crowds(group.list_members())), last_sequence=group.last_sequence
        )
        count = answer["retained_message_count"]
        check(len(required) <= count <= len(allowed), f"expected the retained messages {sorted(required)}")
        if self.payload_bytes and required == allowed:
            self.expect_result(answer, retained_bytes=sum(group.messages[sequence].size for sequence in required))
        if group.is_live:
            check(set(answer["admins"]) == group.admins, f"expected the admins {group.admins}")
            settings = group.settings | {"retention_ms": group.settings["retention_ms"] or DEFAULT_RETENTION_MS}
            self.expect_result(answer, **settings)
        holders = {holder["peer_id"]: holder for holder in answer["backlog_holders"]}
        min_count = min(holder["owed_message_count"] for holder in holders.values()) if len(holders) == 16 else 0
        for peer in [*self.peer_ids, *self.crowds, *self.device_ids]:
            is_listed = any(other in holders for other in self.crowds.get(peer, [peer]))
            check(
                is_listed or self.get_lag_bounds(group, peer)[0] <= min_count,
                f"{peer} is missing among the holders",
            )
        for peer in self.peer_ids if len(holders) < 16 else holders:
            model_peer = next((crowd for crowd, peers in self.crowds.items() if peer in peers), peer)
            lower, upper = self.get_lag_bounds(group, model_peer)
            count = holders.get(peer, {}).get("owed_message_count", 0)
            check(lower <= count <= upper, f"expected {peer} to be owed {lower} to {upper} messages")

    def run_members(self, group):
        caller, limit, members, fields = (
            self.choose_caller(),
            self.random.choice([100, 1000] if self.crowds else [1, 3, 100]),
            [],
            {},
        )
        while True:
            page = self.call(caller, "members", group=group.name, limit=limit, **fields)
            if not group.is_live:
                return self.expect_error(page, "group_not_found")
            self.expect_result(page)
            members += page["members"]
            if page["next_after"] is None:
                break
            fields = {"after": page["next_after"]}
        expected = group.list_members()
        check([member["peer_id"] for member in members] == self.expand_crowds(expected), f"expected {expected}")
        for member in (member for member in members if member["peer_id"] in expected):
            recipient, (lower, upper) = (
                group.recipients[member["peer_id"]],
                self.get_lag_bounds(group, member["peer_id"]),
            )
            check(member["first_sequence"] == recipient.membership.first_sequence, f"wrong first_sequence in {member}")
            check(lower <= member["owed_message_count"] <= upper, f"expected a lag of {lower} to {upper} in {member}")
            events = (event for event in recipient.events if not event.membership.may_be_dropped)
            unacknowledged = [event.message.sequence for event in events if event.message]
            check(
                member["cursor"] < min(unacknowledged, default=2**53), f"the cursor covers {unacknowledged} in {member}"
            )

    def run_receipts(self, group):
        sequence, limit, pending, fields = (
            self.choose_sequence(group),
            1000 if self.crowds else self.random.choice([1, 100]),
            [],
            {},
        )
        while True:
            page = self.call(
                self.choose_caller(), "receipts", group=group.name, sequence=sequence, limit=limit, **fields
            )
            if not group.is_live:
                return self.expect_error(page, "group_not_found", "invalid_request")
            if sequence not in group.messages or sequence < group.first_sequence:
                return self.expect_error(page, "invalid_request")
            if sequence <= group.dropped_through and page.get("code") == "invalid_request":
                return None
            self.expect_result(page)
            pending += page["pending"]
            if page["next_after"] is None:
                break
            fields = {"after": page["next_after"]}
        message = group.messages[sequence]
        expected = sorted(p for p, r in group.recipients.items() if any(event.message is message for event in r.events))
        check(pending == self.expand_crowds(expected), f"expected the pending peers {expected}")
        check(page["owed_count"] - page["acknowledged_count"] == len(pending), "wrong acknowledged_count")
        owed_count = len(self.expand_crowds(group.owed_peers[sequence]))
        is_valid = page["owed_count"] == owed_count or (
            (group.has_expired or group.has_dropped_member) and page["owed_count"] < owed_count
        )
        check(is_valid, f"expected owed_count={owed_count}")

    def run_list(self, _group):
        member = self.random.choice([None, *self.peer_ids])
        fields = {"member": member} if member else self.random.choice([{}, {"sort": "backlog"}])
        answer = self.call(self.choose_caller(), "groups", prefix=self.prefix, **fields)
        self.expect_result(answer)
        items = {item["name"]: item for item in answer["groups"]}
        for group in self.groups:
            item, (required, allowed) = items.get(group.name), group.get_retained()
            if group.is_live:
                check(bool(item) == (not member or member in group.list_members()), f"wrong entry for {group.name}")
            elif "sort" not in fields or required:
                check(bool(item) == ("sort" in fields), f"wrong entry for the deleted {group.name}")
            if item:
                self.expect_result(
                    item, member_count=len(self.expand_crowds(group.list_members())), last_sequence=group.last_sequence
                )
                check(len(required) <= item["retained_message_count"] <= len(allowed), f"expected {sorted(required)}")
