"""Meters calls against the accounts of a Tallyhouse store."""

from ._async import AsyncCall, AsyncTallyhouse
from ._settings import Settings
from ._sync import Call, Tallyhouse
from ._values import (
    Account,
    Amounts,
    Grant,
    Lost,
    Options,
    Refused,
    Rejected,
    RequestLimit,
    Statement,
    TallyhouseError,
    Unavailable,
    path,
)

__all__ = [
    "Account",
    "Amounts",
    "AsyncCall",
    "AsyncTallyhouse",
    "Call",
    "Grant",
    "Lost",
    "Options",
    "Refused",
    "Rejected",
    "RequestLimit",
    "Settings",
    "Statement",
    "Tallyhouse",
    "TallyhouseError",
    "Unavailable",
    "path",
]
