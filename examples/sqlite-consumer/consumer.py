"""Applies deposits to account balances exactly once, even if this process gets SIGKILL at any point.

Each message is JSON: {"account": "alice", "amount": 5}. One transaction stores a deposit and the group's cursor, so a
restart resumes behind the last committed deposit. The ack follows the commit, and only releases the messages.
"""

import argparse
import asyncio
import json
import sqlite3
import sys

import listcast

SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS balances (account TEXT PRIMARY KEY, amount INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS cursors (group_name TEXT PRIMARY KEY, sequence INTEGER NOT NULL);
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


def apply_message(database: sqlite3.Connection, message: listcast.Message) -> None:
    with database:
        if deposit := parse_deposit(message.payload):
            database.execute(ADD_DEPOSIT, deposit)
        else:
            print(f"skipped message {message.sequence}, which is not a deposit", file=sys.stderr)
        database.execute("INSERT OR REPLACE INTO cursors VALUES (?, ?)", (message.group, message.sequence))


async def consume_deposits(data_directory: str, group: str, database: sqlite3.Connection) -> None:
    cursors: dict[str, int] = dict(database.execute("SELECT group_name, sequence FROM cursors"))
    async with await listcast.connect(data_directory=data_directory) as client:
        await client.join(group)
        # The previous process may have ended between a commit and its ack.
        client.ack(group, cursors.get(group, 0))
        # The node may not have noticed yet that the previous process has ended.
        async for event in await client.subscribe(cursors=cursors, takeover=True):
            if event.group != group:
                continue
            if isinstance(event, listcast.Gap):
                sys.exit(f"deposits {event.first_sequence} to {event.last_sequence} are lost: {event.reason}")
            if isinstance(event, listcast.Message):
                apply_message(database, event)
                print(f"applied {event.sequence}", flush=True)
                client.ack(group, event.sequence)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", help="the data directory of a running node")
    parser.add_argument("group", help="an open group, or one that has the node's peer as a member")
    parser.add_argument("database", help="the SQLite file, which is created if absent")
    options = parser.parse_args()
    database = sqlite3.connect(options.database)
    database.executescript(SCHEMA)
    asyncio.run(consume_deposits(options.data_directory, options.group, database))


if __name__ == "__main__":
    main()
