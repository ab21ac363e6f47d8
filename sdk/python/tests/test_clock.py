"""The bounds of the node's clock."""

from unittest.mock import Mock, patch

from listcast._clock import NodeClock


def test_change_waits_for_a_sample_that_was_requested_after_a_suspend() -> None:
    with patch("time.time", return_value=0) as read_wall_clock:
        clock, connection = NodeClock(), Mock()
        clock.request_sample(0, connection)
        clock.handle_answer(0, 100_000_000)
        read_wall_clock.return_value = 200
        assert not clock.prepare_deadline(0, 100, connection)
        # A second suspend delays the answer.
        read_wall_clock.return_value = 400
        clock.handle_answer(0, 300_000_000)
        assert not clock.prepare_deadline(0, 100, connection)
        clock.handle_answer(0, 500_000_000)
        assert clock.prepare_deadline(0, 100, connection)
        assert clock.encode_deadline(0, 100) == b',"deadline_us":580000000'
        assert connection.write_frame.call_count == 3
