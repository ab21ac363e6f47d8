"""Checks that each refusal has the cause that the documentation gives for it."""

from ..records import Record
from .histories import list_history
from .model import Group, State

TRANSIENT_CODES = ("unavailable", "overloaded", "not_connected", "disconnected")


def check_refusal(group: Group, call: Record) -> None:
    if call["code"] in TRANSIENT_CODES or (call["code"] == "unauthorized" and has_revoked_token(group, call)):
        return
    is_justified = any(has_cause(group, call, state) for state in group.list_states(call))
    if not is_justified:
        group.report_violation(f"refusal without a cause: {call['op']} {call['code']}", call)
    if "idempotency_key" in call["arguments"] and not (is_justified and call["code"] == "idempotency_conflict"):
        for earlier in group.attempts[call["message_id"]]:
            if earlier["outcome"] == "ok" and 0 < call["end"] - earlier["time"] < group.run.retention_s:
                group.report_violation("retry of a saved send was refused", f"{earlier} {call}")


def has_revoked_token(group: Group, call: Record) -> bool:
    """Returns whether the revocation of the token of the call's connection began before the call ended."""
    return any(
        fault["action"] == "revoke_token" and fault["token_id"] == call.get("token_id") and fault["time"] < call["end"]
        for fault in group.run.faults
    )


def has_cause(group: Group, call: Record, state: State) -> bool:
    match call["code"], call["op"]:
        case "group_not_found", _:
            return not state.is_live
        case "storage_full", _:
            return "max_bytes" in state.settings or group.run.has_quota
        case "superseded", "send":
            return True
        case "invalid_request", _ if group.run.has_upgrade and "protocol version 5" in (call.get("text") or ""):
            return True
        case "idempotency_conflict", "send":
            return is_retry_from_deleted_group(group, call, state)
        # A deleted group may still retain the message. The admin of a later group has no right to it.
        case "forbidden", "delete_message":
            sequence = call["arguments"]["sequence"]
            is_admin = state.is_live and call["peer"] == state.admin and sequence >= state.first_sequence
            return not is_admin and (sequence not in group.messages or group.messages[sequence].sender != call["peer"])
        case "invalid_request", "delete_message":
            sequence = call["arguments"]["sequence"]
            return not state.is_live or sequence not in list_history(group, state, sequence - 1, call)[:1]
        case _ if not state.is_live:
            return False
        case "not_member", _:
            return call["peer"] not in state.members and call["peer"] != state.admin
        case "sequence_conflict", "send":
            return True
        case "invalid_request", "send":
            return bool(state.settings["compact"] != ("key" in call["arguments"]))
        case "invalid_request", "state":
            return not state.settings["compact"]
        case "invalid_request", "receipts":
            return are_receipts_unavailable(group, call, state)
        case _:
            return False


def is_retry_from_deleted_group(group: Group, call: Record, state: State) -> bool:
    """Returns whether another attempt of the keyed send `call` can have been saved before the last creation."""
    if "idempotency_key" not in call["arguments"] or state.predecessor_end is None:
        return False
    sequences = [sequence for sequence, message in group.messages.items() if message.message_id == call["message_id"]]
    if sequences:
        return min(sequences) < state.first_sequence
    attempts = group.attempts[call["message_id"]]
    return any(attempt["outcome"] == "unknown" and attempt["time"] <= state.predecessor_end for attempt in attempts)


def are_receipts_unavailable(group: Group, call: Record, state: State) -> bool:
    """They are below the group's first sequence, and up to the end of a membership that can have been dropped."""
    sequence = call["arguments"]["sequence"]
    memberships = (membership for memberships in group.memberships.values() for membership in memberships)
    return sequence < state.first_sequence or any(
        sequence <= membership.last_sequence and group.can_be_dropped(membership, call["end"])
        for membership in memberships
    )
