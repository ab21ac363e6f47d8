"""A successor that has gone back to 0.5.0, and has rotated its secret there, can be upgraded again."""

import secrets

from harness import RELEASE_EXECUTABLE, poll_until


def rotate_secret(cluster):
    """Runs the steps of the guide of 0.5.0, which has no prefix."""
    accepted_file = cluster.secret_file.with_name(cluster.secret_file.name + ".accepted")
    old_secret, new_secret = cluster.secret_file.read_text(), secrets.token_hex(32)
    accepted_file.touch(0o600)
    for current, accepted in [(old_secret, new_secret), (new_secret, old_secret), (new_secret, None)]:
        cluster.secret_file.write_text(current)
        accepted_file.write_text(accepted) if accepted else accepted_file.unlink()
        for node in cluster.nodes:
            node.run_command("secret", "reload")


def test_successor_upgrades_after_a_rollback_and_a_rotation(start_cluster, find_release):
    cluster = start_cluster(3, executable=(previous_executable := find_release("0.5.0")))
    node, current_executable = cluster.nodes[-1], RELEASE_EXECUTABLE
    node.force_recovery()
    cluster.wait_until_settled()
    for executable in (current_executable, previous_executable):
        node.executable = executable
        cluster.restart_nodes([node])
        cluster.wait_until_settled()
    rotate_secret(cluster)

    node.stop_process()
    node.executable = current_executable
    node.start_process()
    poll_until(lambda: not node.is_running() or node.is_ready(), 30)
    assert node.is_running(), node.log_file.read_text().splitlines()[-1]
