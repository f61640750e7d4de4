"""One exception class for each error kind. The native module finds a class by the kind's name."""

from restow._reports import Report


class RestowError(Exception):
    """The base class of the errors of the client and the cluster."""

    id: str | None = None
    """The id of the append, reorganization or committing statement that failed."""
    report: Report | None = None
    """The outcome in each container, if a reorganization failed in some."""


class InvalidInputError(RestowError):
    """Fix the request. This includes a rejected or trapping program."""


class ConflictError(RestowError):
    """Another reorganization has the blocks, or another append has moved the source's offset."""


class OverloadedError(RestowError):
    """Retry later."""

    retry_after: float | None = None
    """The seconds to wait, if the table is offered more appends than it can take."""


class VersionExpiredError(RestowError):
    """Run the query again."""


class UnavailableError(RestowError):
    """Retry: nothing was submitted."""


class OutcomeUnknownError(RestowError):
    """Retry with the same `id`: the commit may have succeeded."""


class PermissionDeniedError(RestowError):
    """Fix the credentials."""


class CorruptionError(RestowError):
    """Stored bytes failed a check. Report it."""


class InternalError(RestowError):
    """Report it."""
