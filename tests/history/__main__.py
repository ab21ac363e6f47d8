"""Records a history and checks it, or checks a saved one. Exits with 1 after a violation."""

import argparse
import asyncio
import dataclasses
import sys
from pathlib import Path

from harness.namespaces import enter_new_namespaces

from .check import check_history
from .options import Options
from .recorder import PROFILES, record_history
from .records import load_records


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m history", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("check").add_argument("history_file", type=Path)
    record = commands.add_parser("record", epilog=f"The fault profiles are {', '.join(PROFILES)}. It needs root.")
    record.add_argument("output_directory", type=Path, help="receives the history and the nodes' logs")
    for field in dataclasses.fields(Options):
        assert callable(field.type)
        option = f"--{field.name.replace('_', '-')}"
        record.add_argument(option, type=field.type, default=field.default, help="default: %(default)r")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    if arguments.command == "check":
        records = load_records(arguments.history_file)
    else:
        options = Options(**{field.name: getattr(arguments, field.name) for field in dataclasses.fields(Options)})
        with enter_new_namespaces():
            records = asyncio.run(record_history(arguments.output_directory.resolve(), options))
    report = check_history(records)
    print(report)
    sys.exit(bool(report.violations))


main()
