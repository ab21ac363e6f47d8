"""The outcomes of an operation that was not acknowledged."""

from typing import ClassVar, Literal


class OperationError(Exception):
    """An operation that was not acknowledged. `code` is the API's error code, such as `group_not_found`."""

    outcome: ClassVar[Literal["refused", "unknown"]]

    def __init__(self, code: str, message: str, last_sequence: int | None = None) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        # The group's newest message, with the code `sequence_conflict` or the refusal of a member's ack beyond it.
        self.last_sequence = last_sequence

    def __str__(self) -> str:
        return f"{self.message} ({self.code})"


class RefusedError(OperationError):
    """The operation has had and will have no effect."""

    outcome = "refused"


class UnknownOutcomeError(OperationError):
    """The operation may have taken effect."""

    outcome = "unknown"
