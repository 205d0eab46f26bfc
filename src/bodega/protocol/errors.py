"""The error hierarchy. An error crosses the wire as its `code` and is raised again by the caller."""

from typing import ClassVar

import msgspec


class ErrorBody(msgspec.Struct, omit_defaults=True):
    code: str
    message: str
    retry_after_seconds: float = 0.0
    leader: str | None = None


class BodegaError(Exception):
    """Base class of every error that Bodega raises on purpose."""

    code: ClassVar[str] = "internal"


class InputError(BodegaError):
    """A file, argument or request is invalid. Repeating the operation cannot succeed."""

    code = "invalid_input"


class AccessDeniedError(InputError):
    """The credentials are wrong or revoked, or do not permit the operation."""

    code = "access_denied"


class TagKeyMismatchError(InputError):
    """A key, scheme or Unicode table differs from the run manifest."""

    code = "tag_key_mismatch"


class UpgradeNotFinalizedError(InputError):
    """The operation needs a later cluster version, which `bodega upgrade DIR --finalize` starts."""

    code = "upgrade_not_finalized"


class QuotaExceededError(BodegaError):
    """The member has used up a quota that waiting does not restore."""

    code = "quota_exceeded"


class SessionExpiredError(BodegaError):
    """The session has ended permanently; its unaccepted claims are lost."""

    code = "session_expired"


class RunFinishedError(BodegaError):
    """The operator has finished the run, so no session can be opened."""

    code = "run_finished"


class NoProgressError(BodegaError):
    """The ledger refuses to renew a session that reported no progress within the timeout."""

    code = "no_progress"


class NotFoundError(BodegaError):
    """The process does not hold the requested object."""

    code = "not_found"


class ConflictError(BodegaError):
    """A compare-and-swap found another version than the expected one."""

    code = "conflict"


class SampleRefusedError(BodegaError):
    """The ledger gives no verdict on a sampled update, and asks for all of its blocks."""

    code = "sample_refused"


class HistoryLostError(BodegaError):
    """The cluster no longer has state that it confirmed to the caller, as after the restore of a copy."""

    code = "history_lost"


class RetryableError(BodegaError):
    """The same request may succeed later or elsewhere. Every request is safe to repeat."""

    code = "retryable"

    def __init__(self, message: str, *, retry_after_seconds: float = 0.0, leader: str | None = None) -> None:
        super().__init__(message)
        self.retry_after_seconds = retry_after_seconds
        self.leader = leader


class NotLeaderError(RetryableError):
    """The request was not applied. `leader` names the process to ask instead, if it is known."""

    code = "not_leader"


class RequestRefusedError(RetryableError):
    """The request was not applied; retry after `retry_after_seconds`."""

    code = "refused"


class OutcomeUnknownError(RetryableError):
    """A timeout, lost connection or change of leader: the request may have been applied."""

    code = "outcome_unknown"


class UnreachableError(OutcomeUnknownError):
    """The gateway reaches no leader for the request. Another gateway may."""

    code = "unreachable"


class CorruptionError(BodegaError):
    """Stored data failed a checksum or is incomplete."""

    code = "corruption"


class FormatVersionError(BodegaError):
    """Stored data has a format that this release does not serve. It must be left untouched."""

    code = "format_version"


class InvariantError(BodegaError):
    """A bug in Bodega. The replica that detects it stops."""

    code = "invariant"


def check_format_version(
    description: str, found_version: int, supported_version: int, oldest_version: int | None = None
) -> None:
    if not (oldest_version or supported_version) <= found_version <= supported_version:
        raise FormatVersionError(
            f"{description} has format version {found_version}, but this release reads version "
            f"{supported_version}; upgrade bodega"
        )


def encode_error(error: BodegaError) -> ErrorBody:
    if isinstance(error, RetryableError):
        return ErrorBody(error.code, str(error), error.retry_after_seconds, error.leader)
    return ErrorBody(error.code, str(error))


def decode_error(body: ErrorBody) -> BodegaError:
    error_type = _ERROR_TYPES.get(body.code, BodegaError)
    if issubclass(error_type, RetryableError):
        return error_type(body.message, retry_after_seconds=body.retry_after_seconds, leader=body.leader)
    return error_type(body.message)


def _collect_error_types(base: type[BodegaError]) -> dict[str, type[BodegaError]]:
    error_types = {base.code: base}
    for subclass in base.__subclasses__():
        error_types |= _collect_error_types(subclass)
    return error_types


_ERROR_TYPES = _collect_error_types(BodegaError)


def check_argument_type(name: str, value: object, *expected_types: type) -> None:
    if not isinstance(value, expected_types):
        expected_names = " or ".join(expected_type.__name__ for expected_type in expected_types)
        raise InputError(f"{name} has type {type(value).__name__}, expected {expected_names}")
