"""Each test plants one anomaly in a recorded history that passes, and requires that the checker reports its rule.

sample.jsonl.xz is from `python -m history record DIRECTORY --faults none --duration-s 3 --device-count 2`.
"""

import json
import random
from pathlib import Path

import pytest

from history.check import check_history
from history.records import DAMAGED_ID, REMOVAL_ID, load_records

SAMPLE_TEXT = json.dumps(load_records(Path(__file__).with_name("sample.jsonl.xz")))
# A random anomaly can be legal, such as a gap after a purge.
MAX_ATTEMPT_COUNT = 6


def list_records(records, predicate=lambda record: True, **fields):
    return [record for record in records if fields.items() <= record.items() and predicate(record)]


def choose_record(records, predicate=lambda record: True, **fields):
    return random.choice(list_records(records, predicate, **fields))


def choose_message(records):
    """Returns a delivery that may neither be compacted nor repeat."""
    return choose_record(
        records, lambda event: "key" not in event and event["client"] != "cursorless", kind="message", is_shared=False
    )


def choose_result(records, op, predicate=lambda value: True):
    return choose_record(records, lambda call: predicate(call["value"]), op=op, outcome="ok")["value"]


def refuse_call(call, code):
    call.update(outcome="refused", code=code, value=None)


def drop_message(records):
    records.remove(choose_message(records))


def repeat_message(records):
    event = choose_message(records)
    records.insert(records.index(event), dict(event))


def swap_messages(records):
    event = choose_message(records)
    for successor in list_records(
        records, kind="message", group=event["group"], peer=event["peer"], sequence=event["sequence"] + 1
    ):
        records.remove(successor)
        records.insert(records.index(event), successor)


def damage_payload(records):
    choose_message(records)["message_id"] = DAMAGED_ID


def misdirect_message(records):
    records.append(choose_message(records) | {"peer": "0" * 32})


def refuse_saved_send(records):
    for call in list_records(records, op="send", message_id=choose_message(records)["message_id"]):
        refuse_call(call, "unavailable")


def choose_keyed_send(records):
    return choose_record(records, lambda call: "idempotency_key" in call["arguments"], op="send", outcome="ok")


def save_retry_twice(records):
    records.append(choose_keyed_send(records) | {"value": 10**4})


def skip_sequences(records):
    choose_result(records, "show")["last_sequence"] = 10**15


def reorder_sends(records):
    first = choose_record(records, op="send", outcome="ok")
    for second in list_records(
        records, op="send", peer=first["peer"], group=first["group"], outcome="ok", value=first["value"] + 1
    )[:1]:
        replacements = {first["message_id"]: second["message_id"], second["message_id"]: first["message_id"]}
        for call in list_records(records, lambda call: call["message_id"] in replacements, op="send"):
            call["message_id"] = replacements[call["message_id"]]


def ignore_condition(records):
    call = choose_record(records, lambda call: "expected_sequence" in call["arguments"], op="send", outcome="ok")
    for attempt in list_records(records, op="send", message_id=call["message_id"]):
        attempt["arguments"]["expected_sequence"] += 1


def read_stale_summary(records):
    choose_result(records, "show", lambda summary: summary["last_sequence"] > 50)["last_sequence"] -= 50


def refuse_member(records):
    refuse_call(choose_record(records, op="members", outcome="ok"), "group_not_found")


def refuse_retry_in_same_group(records):
    call = choose_keyed_send(records)
    retry = call | {"time": call["end"], "end": call["end"] + 1e-6}
    refuse_call(retry, "idempotency_conflict")
    records.append(retry)


def refuse_new_key_in_later_group(records):
    conflict = choose_record(records, code="idempotency_conflict")
    conflict["message_id"], conflict["arguments"]["idempotency_key"] = 10**6, str(10**6)


def refuse_retry_with_other_code(records):
    choose_record(records, code="idempotency_conflict")["code"] = "superseded"


def refuse_receipts_of_current_group(records):
    refuse_call(choose_record(records, op="receipts", outcome="ok"), "invalid_request")


def answer_receipts_of_deleted_group(records):
    call = choose_record(records, op="receipts", code="invalid_request")
    call.update(outcome="ok", code=None, value={"owed_count": 0, "pending": []})


def choose_library_event(records, kind):
    return choose_record(
        records, lambda event: event["client"] not in ("raw", "cursorless"), kind=kind, is_shared=False
    )


def drop_left(records):
    records.remove(choose_library_event(records, "left"))


def repeat_joined(records):
    event = choose_library_event(records, "joined")
    records.insert(records.index(event), dict(event))


def replace_message_with_gap(records, reason):
    event = choose_message(records)
    event.update(kind="gap", reason=reason, first_sequence=event["sequence"], last_sequence=event.pop("sequence"))


def expire_message(records):
    replace_message_with_gap(records, "expired")


def purge_message(records):
    replace_message_with_gap(records, "purged")


def lose_message(records):
    replace_message_with_gap(records, "lost")


def omit_history_message(records):
    choose_result(records, "messages", lambda page: len(page["messages"]) > 20)["messages"].pop(10)


def omit_state_entry(records):
    choose_result(records, "state", lambda page: len(page["entries"]) > 5)["entries"].pop(2)


def omit_member(records):
    choose_result(records, "members", lambda page: page["members"])["members"].pop()


def omit_listed_group(records):
    choose_result(records, "groups", lambda page: len(page["groups"]) > 3)["groups"].pop(1)


def omit_pending_peers(records):
    """Also delays the deliveries, so that no peer can have acknowledged a message."""
    for call in list_records(records, op="receipts", outcome="ok"):
        call["value"]["pending"] = []
    for event in list_records(records, type="event"):
        event["time"] += 60


def elect_two_admins(records):
    choose_record(records, code="admins_conflict").update(outcome="ok", code=None)


def lose_confirmed_ack(records):
    event = choose_record(records, kind="message", client="cursorless")
    event["confirmed_sequence"] = event["sequence"]


def change_setting(records):
    choose_result(records, "show")["history_ms"] += 1


def exceed_timeout(records):
    choose_record(records, op="show", client="python")["end"] += 100


def change_timestamp(records):
    choose_message(records)["saved_at_ms"] += 1


def delay_timestamps(records):
    choose_record(records, type="origin")["wall_time"] -= 60


def repeat_transient(records):
    records.append(choose_record(records, kind="transient"))


def delay_transient(records):
    records.remove(event := choose_record(records, kind="transient", is_shared=False))
    records.append(event)


def misdirect_transient(records):
    records.append(choose_record(records, kind="transient") | {"peer": "0" * 32})


def refuse_delivered_transient(records):
    message_id = choose_record(records, kind="transient")["message_id"]
    refuse_call(choose_record(records, op="send_transient", message_id=message_id), "unavailable")


def lose_publication(records):
    choose_record(records, kind="saved")["labels"].pop()


def repeat_publication(records):
    choose_record(records, kind="saved")["labels"] *= 2


def reorder_publications(records):
    choose_record(records, kind="saved")["labels"].reverse()


def drop_device_delivery(records):
    records.remove(choose_record(records, kind="delivery", qos=2))


def repeat_device_delivery(records):
    records.append(choose_record(records, kind="delivery", qos=2))


def lose_session(records):
    choose_record(records, kind="resumption")["is_present"] = False


def choose_deleted_row(records):
    def list_deleted_rows(page):
        return [row for row in page["messages"] if row.get("deleted")]

    return random.choice(list_deleted_rows(choose_result(records, "messages", list_deleted_rows)))


def reveal_deleted_payload(records):
    choose_deleted_row(records)["deleted"] = False


def mask_message(records):
    choose_message(records).update(deleted=True, message_id=REMOVAL_ID)


def lower_remaining_counts(records):
    for call in list_records(records, op="messages", outcome="ok"):
        call["value"]["remaining_count"] = 0


def raise_unread_count(records):
    choose_result(records, "unread_counts")[0]["unread_count"] += 1000


def omit_newest_messages(records):
    for call in list_records(records, lambda call: "before" in call["arguments"], op="messages", outcome="ok"):
        del call["value"]["messages"][-1:]


EXPECTED_RULES = {
    drop_message: "message ",
    repeat_message: "repeated or reordered event",
    swap_messages: "repeated or reordered event",
    damage_payload: "two messages with one sequence",
    misdirect_message: "event outside a membership",
    refuse_saved_send: "refused send was saved",
    save_retry_twice: "saved twice",
    skip_sequences: "sequences skipped",
    reorder_sends: "send order",
    ignore_condition: "condition ignored",
    read_stale_summary: "real-time order",
    refuse_member: "refusal without a cause: members group_not_found",
    refuse_retry_in_same_group: "refusal without a cause: send idempotency_conflict",
    refuse_new_key_in_later_group: "refusal without a cause: send idempotency_conflict",
    refuse_retry_with_other_code: "retry of a saved send was refused",
    refuse_receipts_of_current_group: "refusal without a cause: receipts invalid_request",
    answer_receipts_of_deleted_group: "receipts of a deleted group's message",
    drop_left: "membership event ",
    repeat_joined: "repeated membership event",
    expire_message: "early expiry",
    purge_message: "gap without a purge",
    lose_message: "wrong reason of a gap",
    omit_history_message: "history lacks a message",
    omit_state_entry: "wrong state page",
    omit_member: "wrong member list",
    omit_listed_group: "wrong content of a list",
    omit_pending_peers: "receipt without an ack",
    elect_two_admins: "wrong number of new admins",
    lose_confirmed_ack: "confirmed ack was lost",
    change_setting: "wrong summary",
    exceed_timeout: "timeout exceeded",
    change_timestamp: "wrong timestamp",
    delay_timestamps: "wrong timestamp",
    repeat_transient: "repeated transient message",
    delay_transient: "reordered transient message",
    misdirect_transient: "event outside a membership",
    refuse_delivered_transient: "refused send was delivered",
    lose_publication: "publication lost",
    repeat_publication: "publication saved twice",
    reorder_publications: "publication order",
    drop_device_delivery: "wrong delivery to a device",
    repeat_device_delivery: "repeated or reordered delivery at QoS 2",
    lose_session: "session lost",
    reveal_deleted_payload: "read of a deleted payload",
    mask_message: "deleted message without a deletion",
    lower_remaining_counts: "wrong remaining count",
    raise_unread_count: "wrong unread count",
    omit_newest_messages: "history lacks a message",
}


def test_sample_passes_with_both_refusals_of_recreated_group():
    report = check_history(json.loads(SAMPLE_TEXT))
    assert report.violations == {}
    assert report.counts["send idempotency_conflict"] > 0 and report.counts["receipts invalid_request"] > 0


@pytest.mark.parametrize("plant_anomaly", EXPECTED_RULES, ids=lambda function: function.__name__)
def test_checker_reports_anomaly(plant_anomaly):
    def is_reported(seed):
        random.seed(seed)
        records = json.loads(SAMPLE_TEXT)
        plant_anomaly(records)
        return any(rule.startswith(EXPECTED_RULES[plant_anomaly]) for rule in check_history(records).violations)

    assert any(map(is_reported, range(MAX_ATTEMPT_COUNT)))


@pytest.mark.parametrize(
    ("token_id", "revocation_delay_s", "is_legal"), [(1, -0.001, True), (1, 0.001, False), (2, -0.001, False)]
)
def test_retry_is_unauthorized_only_after_revocation_of_its_token(token_id, revocation_delay_s, is_legal):
    random.seed(0)
    records = json.loads(SAMPLE_TEXT)
    call = choose_keyed_send(records)
    retry = call | {"time": call["end"], "end": call["end"] + 1e-6, "token_id": token_id}
    refuse_call(retry, "unauthorized")
    revocation = {"type": "fault", "action": "revoke_token", "peers": [], "token_id": 1}
    records += [retry, revocation | {"time": retry["end"] + revocation_delay_s}]
    expected_rules = {"refusal without a cause: send unauthorized", "retry of a saved send was refused"}
    assert check_history(records).violations.keys() == (set() if is_legal else expected_rules)
