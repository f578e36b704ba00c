"""What a call can do without waiting for the store."""

import os
import secrets
from time import monotonic
from typing import TYPE_CHECKING, Literal, Unpack

from ._settings import OnOutage
from ._tries import NEVER
from ._values import Amounts, Grant, TallyhouseError, checked, text

if TYPE_CHECKING:
    from ._keeper import Keeper


def new_id() -> str:
    return secrets.token_urlsafe(12)


class BaseCall:
    def __init__(self, path: str, amounts: Amounts, on_outage: OnOutage) -> None:
        self.path = text("path", path)
        self.id = new_id()
        self.grant = Grant()
        self._on_outage = on_outage
        self._held = checked(amounts)
        self._used: dict[str, int] = {}
        self._charged: dict[str, int] = {}
        self._state: Literal["new", "beginning", "open", "over"] = "new"
        # That of the process which has opened the call.
        self._keeper: Keeper | None = None
        self._held_at = -NEVER
        self._renew_at = -NEVER
        self._heard_at = -NEVER
        # Its block has ended, and it waits until then for a first report.
        self._grace_until = NEVER
        # A middleware has sent nothing yet, and its caller still waits.
        self._is_unserved = False

    def used(self, **amounts: Unpack[Amounts]) -> None:
        """Says what the call has used in all so far. A meter that is never named is charged as it was held.

        After the call has ended, only what is more than was charged counts.
        """
        self._own_keeper().report(self, checked(amounts))

    def waive(self) -> None:
        """Charges nothing, unless used() says otherwise."""
        with self._own_keeper().lock:
            self._used = dict.fromkeys(self._held, 0) | self._used

    @property
    def has_reported(self) -> bool:
        return bool(self._used)

    @property
    def _is_ours(self) -> bool:
        return self._keeper is not None and self._keeper.pid == os.getpid()

    def _own_keeper(self) -> "Keeper":
        if self._keeper is None:
            raise TallyhouseError("the call has not been opened; use it inside its with block")
        if not self._is_ours:
            raise TallyhouseError("the call belongs to the process that opened it; open another after a fork")
        self._heard_at = monotonic()
        return self._keeper
