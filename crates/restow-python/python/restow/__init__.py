"""The Python client of Restow. Start with `connect`."""

from restow._appender import Appender
from restow._client import Client, connect
from restow._compiler import compile_program
from restow._input import AppendData, TextOptions
from restow._native import VERSION
from restow._reports import Advice, ContainerOutcome, OrganizeTotals, Receipt, Report
from restow._result import QueryResult, QueryStatistics
from restow.errors import (
    ConflictError,
    CorruptionError,
    InternalError,
    InvalidInputError,
    OutcomeUnknownError,
    OverloadedError,
    PermissionDeniedError,
    RestowError,
    UnavailableError,
    VersionExpiredError,
)

__version__ = VERSION

__all__ = [
    "Advice",
    "AppendData",
    "Appender",
    "Client",
    "ConflictError",
    "ContainerOutcome",
    "CorruptionError",
    "InternalError",
    "InvalidInputError",
    "OrganizeTotals",
    "OutcomeUnknownError",
    "OverloadedError",
    "PermissionDeniedError",
    "QueryResult",
    "QueryStatistics",
    "Receipt",
    "Report",
    "RestowError",
    "TextOptions",
    "UnavailableError",
    "VersionExpiredError",
    "compile_program",
    "connect",
]
