"""The operations that add and remove messages."""

import math
import time

from harness import encode_payload

from .calls import WAIT_TIMEOUT_S, Calls, UnknownOutcomeError, check
from .state import OVERHEAD_BYTES

SHORT_MS = 100


class Messages(Calls):
    def get_own_bytes(self, group, bound_index=0):
        sequences = group.get_retained()[bound_index]
        return sum(group.messages[sequence].size for sequence in sequences if sequence >= group.first_sequence)

    def follow_eviction(self, group):
        """Waits until `max_bytes` has dropped the oldest history, and checks how much that is."""
        limit, deadline = group.is_live and group.settings["max_bytes"], time.monotonic() + WAIT_TIMEOUT_S
        while limit and self.get_own_bytes(group, 1) > limit and (evictable := group.list_evictable()):
            retained = {item["sequence"] for item in self.read_all_pages(None, group)}
            upper_bytes = self.get_own_bytes(group, 1)
            if dropped := [sequence for sequence in evictable if sequence not in retained]:
                check(dropped == evictable[: len(dropped)], f"{dropped} is not the oldest history of {evictable}")
                check(dropped[-1] < group.last_sequence, "the newest message is dropped")
                kept_bytes = upper_bytes - sum(group.messages[sequence].size for sequence in dropped[:-1])
                # The sizes within a span of mixed messages are estimates.
                is_estimate = group.settings["compact"]
                check(is_estimate or kept_bytes > limit - limit // 64, f"{dropped} is more than {limit} bytes need")
                group.history = {sequence for sequence in group.history if sequence > dropped[-1]}
            if self.get_own_bytes(group) <= limit or group.list_evictable() in ([], [group.last_sequence]):
                return
            check(time.monotonic() < deadline, f"the history {group.list_evictable()} exceeds max_bytes={limit}")
            time.sleep(0.1)

    def check_space(self, group, key, payload, is_refused):
        """Checks the decision on a send that only `max_bytes` or the namespace's quota can refuse."""
        size, value = len(key or "") + len(payload) + OVERHEAD_BYTES, group.latest.get(key)
        if value and not value.is_removal and not payload:
            return check(not is_refused, "the removal of a value is refused")
        evictable_bytes = sum(group.messages[sequence].size for sequence in group.list_evictable())
        lower, upper = (self.get_own_bytes(group, index) - evictable_bytes for index in (0, 1))
        min_growth, limit = max(0, size - (value.size if value else 0)), group.settings["max_bytes"] or math.inf
        must_refuse = lower > 0 and min_growth > 0 and lower + min_growth > limit
        may_refuse = upper > 0 and upper + size > limit
        if self.quota_bytes:
            lower, upper = (
                sum(other.messages[s].size for other in self.groups for s in other.get_retained()[index])
                for index in (0, 1)
            )
            released_bytes = evictable_bytes if group.settings["max_bytes"] else 0
            must_refuse |= min_growth > 0 and lower - released_bytes + min_growth > self.quota_bytes
            may_refuse |= upper + size > self.quota_bytes
        is_valid = may_refuse if is_refused else not must_refuse
        check(is_valid, f"storage_full is {is_refused} for {size} bytes, quota {self.quota_bytes}")

    def run_send(self, group):
        caller, is_compact = self.choose_caller(group.list_members()), group.settings.get("compact", False)
        self.payload_count += 1
        byte_count = self.payload_bytes or self.random.choice([5, 50, 500, 4096])
        payload, fields = f"{self.payload_count}/".encode().ljust(byte_count, b"."), {}
        if is_compact != (self.random.random() < 0.02):
            fields["key"] = self.random.choice(["k1", "k2", "k3", "k4", "k5"])
            payload = b"" if self.random.random() < 0.25 else payload
            if self.random.random() < 0.35:
                fields["leased"] = True
        if self.random.random() < 0.15:
            fields["expected_sequence"] = max(1, group.last_sequence + self.random.choice([1, 1, 1, 0, 2]))
        if self.random.random() < 0.3:
            fields["idempotency_key"] = f"i{self.random.randrange(6 if self.random.random() < 0.3 else 1000)}"
        if (caller, fields.get("idempotency_key")) in group.expired_keys:
            del fields["idempotency_key"]
        running_keys = [key for key in group.idempotency_keys if key[0] in self.list_running_peers()]
        if running_keys and self.random.random() < 0.08:
            caller, idempotency_key = self.random.choice(running_keys)
            _, _, payload, fields = self.random.choice(group.idempotency_keys[caller, idempotency_key])
        answer = self.call(caller, "send", group=group.name, payload=encode_payload(payload), **fields)
        key, is_leased, expected = fields.get("key"), fields.get("leased", False), fields.get("expected_sequence")
        for generation, (previous, sequence), earlier_payload, earlier in reversed(
            group.idempotency_keys.get((caller, fields.get("idempotency_key")), [])
        ):
            is_equal = (earlier_payload, earlier.get("key"), earlier.get("leased", False)) == (payload, key, is_leased)
            is_equal = is_equal and expected in (None, previous + 1)
            if is_equal and generation == group.generation:
                return self.expect_result(answer, sequence=sequence)
            if is_equal or generation == group.generation:
                return self.expect_error(answer, "idempotency_conflict")
        if not group.is_live:
            return self.expect_error(answer, "group_not_found")
        has_access = (caller in group.admins or group.settings["public"]) and not is_leased
        if not group.get_recipient(caller).membership and not has_access:
            return self.expect_error(answer, "not_member")
        if is_compact != (key is not None):
            return self.expect_error(answer, "invalid_request")
        if expected not in (None, group.last_sequence + 1):
            self.expect_error(answer, "sequence_conflict")
            return check(answer["last_sequence"] == group.last_sequence, f"wrong last_sequence in {answer}")
        self.check_space(group, key, payload, answer.get("code") == "storage_full")
        if answer.get("code") == "storage_full":
            return None
        self.expect_result(answer)
        self.check_next_sequence(group, answer["sequence"])
        if "idempotency_key" in fields:
            send = group.generation, (group.last_sequence, answer["sequence"]), payload, fields
            group.idempotency_keys.setdefault((caller, fields["idempotency_key"]), []).append(send)
        group.add_message(answer["sequence"], caller, key, payload)
        if is_leased and payload:
            group.leases[key] = caller

    def run_bulk_send(self, group):
        """Pipelines enough messages to exceed a page and to be sealed."""
        senders = set(group.list_members()) & set(self.list_running_peers())
        if not senders or group.settings["max_bytes"] or self.quota_bytes or len(group.messages) > 900:
            return
        sender, sends = self.random.choice(sorted(senders)), []
        for index in range(self.random.choice([30, 300])):
            self.payload_count += 1
            payload = f"{self.payload_count}/".encode().ljust(
                self.payload_bytes or self.random.choice([50, 4096, 4096]), b"."
            )
            fields = {"key": f"k{self.random.randrange(400)}"} if group.settings["compact"] else {}
            sends.append((payload, fields | ({"idempotency_key": f"b{self.payload_count}"} if index % 50 == 0 else {})))
        for start in range(0, len(sends), 50):
            batch = sends[start:][:50]
            request = {"op": "send", "group": group.name, "timeout_ms": 50_000}
            stream = self.get_stream(sender)
            ids = [stream.start_call(**request, payload=encode_payload(payload), **fields) for payload, fields in batch]
            for request_id, (payload, fields) in zip(ids, batch, strict=True):
                answer = stream.wait_for_answer(request_id)
                if answer.get("code") in ("unavailable", "overloaded", "no_answer"):
                    raise UnknownOutcomeError(f"a pipelined send has failed: {answer}")
                self.expect_result(answer)
                self.check_next_sequence(group, answer["sequence"])
                if "idempotency_key" in fields:
                    send = group.generation, (group.last_sequence, answer["sequence"]), payload, fields
                    group.idempotency_keys[sender, fields["idempotency_key"]] = [send]
                group.add_message(answer["sequence"], sender, fields.get("key"), payload)
        self.log.append(f"{sender} send {group.name}: {len(sends)} messages through {group.last_sequence}")

    def run_purge(self, group):
        caller = self.choose_caller(group.admins) if self.random.random() < 0.85 else None
        required = group.get_retained()[0]
        has_earlier = any(sequence < group.first_sequence for sequence in required)
        if not has_earlier and any(e.message.sequence < group.first_sequence for e in group.iter_owed_events()):
            return
        if not group.is_live and not required:
            return
        answer = self.call(caller, "purge", group=group.name)
        if caller and caller not in group.admins:
            return self.expect_error(answer, "forbidden")
        self.expect_result(answer, last_sequence=group.last_sequence)
        kept_through = group.first_sequence - 1 if has_earlier and caller and caller not in group.earlier_admins else 0
        for event in list(group.iter_owed_events()):
            event.gap_reason = "purged" if event.message.sequence > kept_through else None
        group.history = set()
        if caller is None:
            for sends in group.idempotency_keys.values():
                sends[:] = [send for send in sends if group.is_live and send[0] == group.generation]
            group.idempotency_keys = {key: sends for key, sends in group.idempotency_keys.items() if sends}

    def run_delete_message(self, group):
        sequence = self.choose_sequence(group)
        message, (required, allowed) = group.messages.get(sequence), group.get_retained()
        caller = self.choose_caller({*group.admins, message and message.sender})
        if sequence in allowed - required or sequence == 0:
            return
        answer = self.call(caller, "delete_message", group=group.name, sequence=sequence)
        if sequence not in required and message and message.is_deleted:
            return self.expect_error(answer, None, "invalid_request", "forbidden", "group_not_found")
        if sequence not in required:
            return self.expect_error(answer, "invalid_request", *(() if group.is_live else ["group_not_found"]))
        is_admin = caller in group.admins and (sequence >= group.first_sequence or caller in group.earlier_admins)
        if caller != message.sender and not is_admin:
            return self.expect_error(answer, "forbidden")
        self.expect_result(answer)
        if group.latest.get(message.key) is message and not message.is_removal:
            removal_sequence = self.call(None, "show", group=group.name)["last_sequence"]
            self.check_next_sequence(group, removal_sequence)
            group.add_message(removal_sequence, caller, message.key, b"")
        message.is_deleted, self.last_recall_time = True, time.monotonic()

    def run_bulk_deletion(self, group):
        """Deletes more messages than a member's status lists."""
        sequences = sorted(sequence for sequence in group.get_retained()[0] if group.messages[sequence].key is None)
        if len(sequences) < 280:
            return
        sequences, stream = self.random.sample(sequences, self.random.choice([100, 270])), self.get_stream(None)
        requests = [
            {"op": "delete_message", "group": group.name, "sequence": s, "timeout_ms": 50_000} for s in sequences
        ]
        answers = stream.run_batch(requests)
        self.log.append(f"operator delete_message {group.name}: {sorted(sequences)}")
        if any(answer.get("code") in ("unavailable", "overloaded") for answer in answers):
            raise UnknownOutcomeError("a pipelined deletion has failed")
        for sequence, answer in zip(sequences, answers, strict=True):
            self.expect_result(answer)
            group.messages[sequence].is_deleted = True
        self.last_recall_time = time.monotonic()

    def prepare_expiry(self, group):
        """A dormant member still gets the messages that a history retains, and the model cannot tell which that is."""
        absent_peers = set(group.recipients) - set(self.list_running_peers())
        if group.history and any(any(group.iter_owed_events(peer)) for peer in absent_peers):
            self.expect_result(self.call(None, "update", group=group.name, history_ms=0))
            group.settings["history_ms"], group.history = 0, set()

    def run_expiry(self, group):
        """Lets everything that is owed expire. Then absent members become archived or dormant, and the period grows."""
        if not self.has_expiry or not group.is_live or group.may_have_predecessor():
            return
        self.prepare_expiry(group)
        # With the longer period, absent members are archived, but not yet dormant.
        period_ms = self.random.choice([SHORT_MS, 6 * SHORT_MS])
        self.expect_result(self.call(None, "update", group=group.name, retention_ms=period_ms))
        is_deleting = self.random.random() < 0.2
        if is_deleting:
            self.expect_result(self.call(None, "delete", group=group.name))
            group.settings["retention_ms"] = None
            self.apply_deletion(group)
        deadline = time.monotonic() + WAIT_TIMEOUT_S
        while True:
            answer = self.call(None, "backlog", is_logged=False, group=group.name)
            is_silent = not answer.get("backlog_holders")
            if is_silent:
                break
            check(time.monotonic() < deadline, f"nothing has expired after {WAIT_TIMEOUT_S} s: {answer}")
            time.sleep(0.2)
        # A peer that is owed only replaced values is no holder.
        delay_s = self.random.choice([1.2, 2.5, 4] if period_ms == SHORT_MS else [2.8, 3.5])
        time.sleep(delay_s)
        self.log.append(f"sleep {delay_s}")
        for event in list(group.iter_owed_events()):
            event.gap_reason = "expired"
        group.has_expired = True
        if not is_deleting:
            retention_ms = group.settings["retention_ms"]
            self.expect_result(self.call(None, "update", group=group.name, retention_ms=retention_ms))

    def run_history_expiry(self, group):
        if not self.has_expiry or not group.is_live or not group.settings["history_ms"]:
            return
        self.expect_result(self.call(None, "update", group=group.name, history_ms=SHORT_MS))
        group.history, deadline = group.history & group.list_owed(), time.monotonic() + WAIT_TIMEOUT_S
        time.sleep(1.5)
        while extra := {item["sequence"] for item in self.read_all_pages(None, group)} - group.get_retained()[1]:
            check(time.monotonic() < deadline, f"the history {extra} has not expired after {WAIT_TIMEOUT_S} s")
            time.sleep(0.3)
        self.expect_result(self.call(None, "update", group=group.name, history_ms=group.settings["history_ms"]))
