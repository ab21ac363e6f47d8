"""The operations on groups, memberships and settings."""

from .calls import LONG_MS, Calls, UnknownOutcomeError, shorten


class Changes(Calls):
    def choose_settings(self):
        choices = {
            "history_ms": [0, LONG_MS, LONG_MS, 2 * LONG_MS],
            "retention_ms": [None, LONG_MS],
            "public": [False, False, True],
            "max_bytes": [None, None, *(count * (self.payload_bytes + 32) + 5 for count in (0, 3, 8, 20))]
            if self.payload_bytes
            else [None],
        }
        return {name: self.random.choice(values) for name, values in choices.items() if self.random.random() < 0.45}

    def apply_creation(self, group, caller, fields, members, first_sequence):
        if not self.has_aged or first_sequence <= group.last_sequence:
            self.check_next_sequence(group, first_sequence)
        retained = group.get_retained()[0]
        has_earlier = any(sequence < group.first_sequence for sequence in retained)
        has_own = any(sequence >= group.first_sequence for sequence in retained)
        if has_own:
            group.earlier_admins = group.admins & group.earlier_admins if has_earlier else set(group.admins)
        is_long = bool(group.settings.get("retention_ms"))
        group.long_generations |= {group.generation} if is_long else set()
        group.has_long_predecessor = (is_long and has_own) or (has_earlier and group.has_long_predecessor)
        group.is_live, group.generation = True, group.generation + 1
        group.first_sequence, group.last_sequence = first_sequence, first_sequence - 1
        defaults = {"history_ms": 0, "retention_ms": None, "public": False, "max_bytes": None, "compact": False}
        group.settings = defaults | {name: fields[name] for name in [*defaults, "open"] if name in fields}
        group.admins, group.has_expired = {caller, *fields.get("admins", [])}, False
        for recipient in group.recipients.values():
            recipient.last_ended = None
        for peer in set(members):
            group.add_member(peer)

    def run_create(self, group):
        caller, fields = self.choose_caller(), self.choose_settings()
        fields = {name: value for name, value in fields.items() if value is not None}
        fields |= {"open": self.random.random() < 0.5, "compact": self.random.random() < 0.45}
        fields["admins"] = self.random.sample(self.peer_ids, self.random.choice([0, 1, 2]))
        if self.random.random() < 0.25:
            answer = self.call(caller, "join", group=group.name, create=True, **fields)
            if group.is_live:
                return self.apply_join(group, caller, caller, answer)
            members = [caller]
        else:
            members = self.random.sample(self.peer_ids, self.random.randint(0, 5))
            members += [crowd for crowd in self.crowds if self.random.random() < 0.5]
            answer = self.call(caller, "create", group=group.name, members=self.expand_crowds(members), **fields)
            if group.is_live:
                return self.expect_error(answer, "group_exists")
        self.expect_result(answer)
        self.apply_creation(group, caller, fields, members, answer["first_sequence"])

    def is_refused(self, group, caller, answer):
        """Checks the refusals of an operation that needs an admin."""
        if not group.is_live:
            self.expect_error(answer, "group_not_found")
        elif caller and caller not in group.admins:
            self.expect_error(answer, "forbidden")
        else:
            self.expect_result(answer)
        return "code" in answer

    def apply_deletion(self, group):
        for peer in group.list_members():
            group.remove_member(peer)
        group.is_live, group.history, group.latest, group.leases = False, set(), {}, {}

    def run_delete(self, group):
        caller = self.choose_caller(group.admins)
        answer = self.call(caller, "delete", group=group.name)
        if not self.is_refused(group, caller, answer):
            self.expect_result(answer, last_sequence=group.last_sequence)
            self.apply_deletion(group)

    def apply_join(self, group, caller, peer, answer):
        membership = group.get_recipient(peer).membership
        if not group.is_live:
            self.expect_error(answer, "group_not_found")
        elif caller not in group.admins and not (peer == caller and (group.settings["open"] or membership)):
            self.expect_error(answer, "forbidden")
        elif membership:
            self.expect_result(answer, first_sequence=membership.first_sequence)
        else:
            self.expect_result(answer, first_sequence=group.last_sequence + 1)
            group.add_member(peer)

    def run_join(self, group):
        caller = self.choose_caller(group.admins if self.random.random() < 0.7 else ())
        peer = self.random.choice([caller, *self.peer_ids])
        self.apply_join(group, caller, peer, self.call(caller, "join", group=group.name, peer=peer))

    def run_leave(self, group):
        caller = self.choose_caller(group.admins if self.random.random() < 0.6 else ())
        peer = self.random.choice(
            [caller, caller, *self.peer_ids] if caller in group.admins else [caller] * 9 + self.peer_ids[:1]
        )
        answer, recipient = self.call(caller, "leave", group=group.name, peer=peer), group.get_recipient(peer)
        if not group.is_live:
            self.expect_error(answer, "group_not_found")
        elif peer != caller and caller not in group.admins:
            self.expect_error(answer, "forbidden")
        elif recipient.membership:
            self.expect_result(answer, last_sequence=group.last_sequence)
            group.remove_member(peer)
            self.remove_leased_keys(group, peer)
        elif recipient.last_ended and not group.has_expired:
            self.expect_result(answer, last_sequence=recipient.last_ended.last_sequence)
        else:
            self.expect_result(answer)

    def remove_leased_keys(self, group, peer):
        keys = sorted(key for key, owner in group.leases.items() if owner == peer)
        last_sequence = self.call(None, "show", group=group.name)["last_sequence"] if keys else 0
        for sequence, key in enumerate(keys, last_sequence - len(keys) + 1):
            self.check_next_sequence(group, sequence)
            group.add_message(sequence, peer, key, b"")

    def create_namespace(self):
        if self.quota_bytes:
            self.get_operator().run_command("namespace", "create", self.prefix, "--max-bytes", str(self.quota_bytes))
            self.log.append(f"namespace create {self.prefix} --max-bytes {self.quota_bytes}")

    def run_decommission(self, _group):
        peer = self.random.choice(self.absent_peer_ids)
        self.get_operator().run_command("peer", "decommission", peer)
        self.apply_decommission(peer)

    def apply_decommission(self, peer):
        self.log.append(f"decommission {peer}")
        self.wait_for_decommission(peer)
        for group in self.groups:
            group.drop_recipient(peer)
            group.admins = group.admins - {peer} or group.admins
            self.remove_leased_keys(group, peer)
            self.follow_eviction(group)

    def wait_for_decommission(self, peer):
        """A shard answers a join that follows a decommission only once it has removed that peer."""
        self.get_operator().create_group(f"barrier-{self.prefix}{len(self.log)}", [])
        self.expect_result(self.call(None, "join", group=f"barrier-{self.prefix}{len(self.log)}", peer=peer))

    def run_crowd_change(self, group):
        if not self.crowds or not group.is_live:
            return
        crowd = self.random.choice(list(self.crowds))
        op = "leave" if group.get_recipient(crowd).membership else "join"
        requests = [{"op": op, "group": group.name, "peer": peer, "timeout_ms": 50_000} for peer in self.crowds[crowd]]
        stream, name = self.get_stream(None), "last_sequence" if op == "leave" else "first_sequence"
        answers = [
            answer for index in range(0, len(requests), 200) for answer in stream.run_batch(requests[index:][:200])
        ]
        self.log.append(f"operator {op} {group.name}: crowd {crowd} of {len(requests)} -> {shorten(answers[-1])}")
        if any(answer.get("code") in ("unavailable", "overloaded") for answer in answers):
            raise UnknownOutcomeError("a part of a crowd was refused")
        for answer in answers:
            self.expect_result(answer, **{name: group.last_sequence + (op == "join")})
        group.remove_member(crowd) if op == "leave" else group.add_member(crowd)

    def apply_aging(self):
        """Follows a time in which the cluster's retention period was short, for over seven such periods."""
        self.has_aged = True
        for group in self.groups:
            is_own_long = bool(group.settings.get("retention_ms"))
            has_earlier = any(sequence < group.first_sequence for sequence in group.get_retained()[0])
            if not is_own_long and not (has_earlier and group.has_long_predecessor):
                for event in list(group.iter_owed_events()):
                    event.gap_reason = "expired"
            group.has_expired = True
            for recipient in group.recipients.values():
                for event in recipient.events:
                    event.is_aged = event.membership.last_sequence is not None and bool(
                        event.gap_reason or not event.message
                    )
                group.mark_droppable_memberships(recipient)
            long_generations = group.long_generations | ({group.generation} if is_own_long else set())
            keys = {
                key: [send for send in sends if send[0] in long_generations]
                for key, sends in group.idempotency_keys.items()
            }
            # A key may outlast its period, so one with an expired send is not used again.
            group.expired_keys |= {key for key, sends in keys.items() if sends != group.idempotency_keys[key]}
            group.idempotency_keys = {key: sends for key, sends in keys.items() if key not in group.expired_keys}

    def run_update(self, group):
        caller, fields = self.choose_caller(group.admins), self.choose_settings() or {"public": False}
        if not self.is_refused(group, caller, self.call(caller, "update", group=group.name, **fields)):
            had_history = group.settings["history_ms"]
            group.settings |= fields
            if not group.settings["history_ms"]:
                group.history = set()
            elif not had_history:
                group.history = {sequence for sequence in group.list_owed() if sequence >= group.first_sequence}

    def run_set_admin(self, group):
        caller, peer, is_admin = (
            self.choose_caller(group.admins),
            self.random.choice(self.peer_ids),
            self.random.random() < 0.6,
        )
        answer = self.call(caller, "set_admin", group=group.name, peer=peer, admin=is_admin)
        admins = group.admins | {peer} if is_admin else group.admins - {peer}
        if group.is_live and caller in group.admins and not admins:
            self.expect_error(answer, "invalid_request")
        elif not self.is_refused(group, caller, answer):
            group.admins = admins

    def run_replace_admins(self, group):
        caller, admins = self.choose_caller(group.admins), self.random.sample(list(self.nodes), 2)
        expected = self.random.choice([None, sorted(group.admins), self.random.sample(self.peer_ids, 2)])
        fields = {"expected_admins": expected} if expected else {}
        caller = caller if group.admins & set(self.list_running_peers()) else None
        answer = self.call(caller, "replace_admins", group=group.name, admins=admins, **fields)
        if group.is_live and expected and set(expected) != group.admins:
            self.expect_error(answer, "admins_conflict")
        elif not self.is_refused(group, caller, answer):
            group.admins = set(admins)
