"""Applies deposits to account balances exactly once, even if this process gets SIGKILL or overlaps with another.

Each message is JSON: {"account": "alice", "amount": 5}. One transaction advances the group's cursor and stores the
deposit, and does nothing if the cursor has passed the message. The ack follows the commit, and only releases it.
One cursor suffices because this loop applies one message at a time. docs/guides/exactly-once.md has the recipe for
concurrent ones.
The table `gaps` lists the sequences whose deposits may be missing from the balances.
"""

import argparse
import asyncio
import json
import sqlite3
import sys

import listcast

RETRY_DELAY = 1.0
SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS balances (account TEXT PRIMARY KEY, amount INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS cursors (group_name TEXT PRIMARY KEY, sequence INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS cluster (row_id INTEGER PRIMARY KEY, cluster_id TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS gaps (group_name TEXT, first_sequence INTEGER, last_sequence INTEGER, reason TEXT);
"""
ADVANCE_CURSOR = """
INSERT INTO cursors VALUES (?, ?)
ON CONFLICT (group_name) DO UPDATE SET sequence = excluded.sequence WHERE sequence < excluded.sequence
"""
ADD_GAP = """
INSERT INTO gaps SELECT ?1, ?2, ?3, ?4
WHERE NOT EXISTS (SELECT * FROM gaps WHERE group_name = ?1 AND first_sequence <= ?2 AND last_sequence >= ?3)
"""
ADD_DEPOSIT = "INSERT INTO balances VALUES (?, ?) ON CONFLICT (account) DO UPDATE SET amount = amount + excluded.amount"


def parse_deposit(payload: bytes) -> tuple[str, int] | None:
    try:
        deposit = json.loads(payload)
    except (ValueError, RecursionError):
        return None
    match deposit:
        case {"account": str(account), "amount": int(amount)} if account.isprintable() and abs(amount) < 1 << 32:
            return account, amount
    return None


def apply_message(database: sqlite3.Connection, message: listcast.Message) -> bool:
    """Returns False if another process has applied `message`, as one may until it learns of the takeover."""
    with database:
        if database.execute(ADVANCE_CURSOR, (message.group, message.sequence)).rowcount == 0:
            return False
        if deposit := parse_deposit(message.payload):
            database.execute(ADD_DEPOSIT, deposit)
        else:
            print(f"skipped message {message.sequence}, which is not a deposit", file=sys.stderr)
    return True


def record_gap(database: sqlite3.Connection, gap: listcast.Gap) -> bool:
    """Returns False if a previous process has handled `gap` or its deposits."""
    with database:
        if database.execute(ADVANCE_CURSOR, (gap.group, gap.last_sequence)).rowcount == 0:
            return False
        row = gap.group, gap.first_sequence, gap.last_sequence, gap.reason
        return database.execute(ADD_GAP, row).rowcount == 1


def record_join(database: sqlite3.Connection, joined: listcast.Joined) -> bool:
    """Returns True if it has recorded a gap between the stored cursor and the new membership."""
    with database:
        row = database.execute("SELECT sequence + 1 FROM cursors WHERE group_name = ?", (joined.group,)).fetchone()
        if row is None or row[0] >= joined.first_sequence:
            return False
        return database.execute(ADD_GAP, (joined.group, row[0], joined.first_sequence - 1, "not_member")).rowcount == 1


def read_cursors(database: sqlite3.Connection) -> dict[str, int]:
    return dict(database.execute("SELECT group_name, sequence FROM cursors"))


def read_cluster_id(database: sqlite3.Connection) -> str | None:
    """Returns the cluster that the stored cursors belong to."""
    row = database.execute("SELECT cluster_id FROM cluster").fetchone()
    return None if row is None else str(row[0])


def store_cluster_id(database: sqlite3.Connection, client: listcast.Client) -> None:
    """Must follow an operation of `client`, which knows no `cluster_id` before."""
    if read_cluster_id(database) is None:
        with database:
            database.execute("INSERT OR IGNORE INTO cluster VALUES (1, ?)", (client.cluster_id,))
    if (cluster_id := read_cluster_id(database)) != client.cluster_id:
        raise RuntimeError(f"the database belongs to cluster {cluster_id}, and the node to {client.cluster_id}")


async def join_group(client: listcast.Client, group: str) -> None:
    """Retries until the join succeeds: the shard may return, its disk be freed, or `group` be created or opened."""
    reported_code = None
    while True:
        try:
            await client.join(group)
            return
        except listcast.OperationError as error:
            if error.code == "invalid_request":
                raise
            if error.code != reported_code:
                print(f"cannot join {group!r} yet: {error.message}", file=sys.stderr)
            reported_code = error.code
        await asyncio.sleep(RETRY_DELAY)


async def apply_events(
    client: listcast.Client, subscription: listcast.Subscription, groups: list[str], database: sqlite3.Connection
) -> None:
    async for event in subscription:
        if isinstance(event, listcast.LongAbsence):
            print("deposits of memberships that have ended may be lost", file=sys.stderr)
            client.ack_message(event)
        if event.group not in groups:
            continue
        if isinstance(event, listcast.Joined) and record_join(database, event):
            print(f"missed deposits of {event.group!r} before sequence {event.first_sequence}", file=sys.stderr)
        if isinstance(event, listcast.Left):
            print(f"the membership in {event.group!r} has ended", file=sys.stderr)
        if isinstance(event, listcast.Gap) and record_gap(database, event):
            sequences = f"{event.first_sequence} to {event.last_sequence}"
            print(f"deposits {sequences} of {event.group!r} are lost: {event.reason}", file=sys.stderr)
        if isinstance(event, listcast.Message) and apply_message(database, event):
            print(f"applied {event.sequence}", flush=True)
        client.ack_message(event)


async def consume_deposits(
    data_directory: str, groups: list[str], database: sqlite3.Connection, is_shared: bool
) -> None:
    limits = listcast.Limits(acks_membership_events=False)
    async with await listcast.connect(data_directory=data_directory, limits=limits) as client:
        cursors = read_cursors(database)
        cluster_id = read_cluster_id(database)
        if is_shared:
            subscription = await client.subscribe(cluster_id=cluster_id, shared=True)
        else:
            # The node may not have noticed yet that the previous process has ended.
            subscription = await client.subscribe(cursors=cursors, cluster_id=cluster_id, takeover=True)
            # That process may have ended between a commit and its ack.
            for group, cursor in cursors.items():
                client.ack(group, cursor)
        store_cluster_id(database, client)
        async with asyncio.TaskGroup() as tasks:
            # A stored cursor proves no membership: the node may have been replaced, or the group created again.
            # No deposit waits for a join, because present and ended memberships deliver without one.
            for group in groups:
                tasks.create_task(join_group(client, group))
            await apply_events(client, subscription, groups, database)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", help="the data directory of a running node")
    parser.add_argument("groups", nargs="+", help="open groups, or ones that have the node's peer as a member")
    parser.add_argument("database", help="the SQLite file, which is created if absent")
    parser.add_argument("--shared", action="store_true", help="divide the groups with other such workers")
    options = parser.parse_args()
    database = sqlite3.connect(options.database, timeout=60)
    database.executescript(SCHEMA)
    try:
        asyncio.run(consume_deposits(options.data_directory, options.groups, database, options.shared))
    except* listcast.RefusedError as errors:
        if errors.subgroup(lambda error: isinstance(error, listcast.RefusedError) and error.code != "taken_over"):
            raise


if __name__ == "__main__":
    main()
