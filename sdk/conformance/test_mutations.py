"""Checks the suite itself: a scenario must fail for a copy of a client with a planted bug."""

import shutil

import pytest

import test_connections as connections
import test_consumers as consumers
import test_scenarios as scenarios
from harness import DRIVER_COMMANDS, REPOSITORY

# Each bug has the scenario that detects it, the expected failure, and a (file, old text, new text) edit per language.
MUTATIONS = {
    "new_session_after_reconnect": (
        scenarios.test_sends_with_lost_results_take_effect_once,
        "took effect twice",
        {
            "typescript": ("driver.js", "this.#session ??=", "this.#session ="),
            "python": ("_driver.py", "self._session or json", "json"),
        },
    ),
    "no_cursors_after_reconnect": (
        scenarios.test_reconnect_neither_repeats_nor_skips_events,
        "repeated or skipped",
        {
            "typescript": ("progress.js", "this.cursor = this.#deliveredSequence", "this.#deliveredSequence"),
            "python": ("_progress.py", "self.cursor = self.delivered_sequence", "self.delivered_sequence"),
        },
    ),
    "timeout_always_refused": (
        scenarios.test_timeout_is_unknown_only_if_the_request_was_written,
        "reported as refused",
        {
            "typescript": ("calls.js", "call.attemptCount > 0 &&", "false &&"),
            "python": ("_calls.py", "call.attempt_count > 0 and", "False and"),
        },
    ),
    "ack_message_is_cumulative": (
        consumers.test_ack_message_advances_only_over_processed_messages,
        "unprocessed message",
        {
            "typescript": ("progress.js", "removeRange(this.unprocessed, first,", "removeRange(this.unprocessed, 0,"),
            "python": ("_progress.py", "(self.unprocessed, first_sequence,", "(self.unprocessed, 0,"),
        },
    ),
    "any_cluster_after_reconnect": (
        connections.test_cursors_and_acks_do_not_reach_another_cluster,
        "expected an error",
        {
            "typescript": ("driver.js", "this.clusterId ??=", "this.clusterId ="),
            "python": ("_driver.py", "self.cluster_id or result", "result"),
        },
    ),
    "no_credit": (
        scenarios.test_slow_reader_buffers_a_bounded_amount_and_gets_its_results,
        "beyond its window",
        {
            "typescript": ("inbox.js", "credit: limits.subscriptionWindowBytes", "credit: null"),
            "python": ("_inbox.py", '"credit": self._window_bytes', '"credit": None'),
        },
    ),
}


def copy_client(language, directory):
    """Copies a client and its driver. Returns the directory of the client's code, and the driver's command."""
    interpreter, driver_path = DRIVER_COMMANDS[language]
    if language == "python":
        # The directory of a script precedes the installed packages in the import path.
        code_directory = shutil.copytree(REPOSITORY / "sdk/python/src/listcast", directory / "listcast")
    else:
        # A package's own name resolves to the package itself.
        shutil.copy(REPOSITORY / "sdk/typescript/package.json", directory)
        (directory / "node_modules").symlink_to(REPOSITORY / "node_modules")
        code_directory = shutil.copytree(REPOSITORY / "sdk/typescript/dist", directory / "dist")
    return code_directory, [interpreter, shutil.copy(driver_path, directory)]


@pytest.mark.parametrize("language", ["typescript", "python"])
@pytest.mark.parametrize("bug", MUTATIONS)
def test_suite_detects_planted_bug(bug, language, tmp_path, create_environment):
    run_scenario, expected_failure, edits = MUTATIONS[bug]
    file_name, old_text, new_text = edits[language]
    code_directory, driver_command = copy_client(language, tmp_path)
    code = (code_directory / file_name).read_text()
    assert code.count(old_text) == 1, f"{file_name} must contain {old_text!r} once"
    (code_directory / file_name).write_text(code.replace(old_text, new_text))
    with pytest.raises(AssertionError, match=expected_failure):
        run_scenario(create_environment(driver_command))
