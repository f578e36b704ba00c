"""Runs the README's examples as they stand, but for the edge's address and the customer's name."""

import asyncio
import re
import unittest
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

from harness import URL, account, customer, serving, spent, until
from starlette.applications import Starlette
from starlette.responses import JSONResponse

FIRST, ASGI = re.findall(r"```python\n(.*?)```", (Path(__file__).parent.parent / "README.md").read_text(), re.DOTALL)


def run(example: str, acme: str, **given: object) -> dict[str, Any]:
    """A busy machine gets more time than the default."""
    exec(example.replace('"redis://127.0.0.1:7379"', f'"{URL}", timeout=60').replace("acme", acme), given)
    return given


def post(address: tuple[str, int]) -> int:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{address[0]}:{address[1]}/chat", b"") as reply:
            return int(reply.status)
    except urllib.error.HTTPError as refusal:
        with refusal:
            return refusal.code


class Readme(unittest.IsolatedAsyncioTestCase):
    def test_the_first_example_charges_what_it_used(self) -> None:
        acme = customer()
        run(FIRST, acme)["th"].close()
        self.assertEqual(spent(acme), (2400, 0))

    async def test_the_middleware_stops_a_customer_whose_money_is_gone(self) -> None:
        acme = customer({"allowance": 5000})
        app = Starlette()
        made = run(ASGI, acme, app=app, account_of=lambda _: acme, JSONResponse=JSONResponse)
        await self.enterAsyncContext(made["th"])
        app.add_route("/chat", made["chat"], methods=["POST"])
        address = await self.enterAsyncContext(serving(app))
        statuses = []
        for _ in range(5):
            statuses.append(await asyncio.to_thread(post, address))
            await asyncio.to_thread(until, lambda: account(acme)["calls"] == 0)
        self.assertEqual((statuses, spent(acme)), ([200, 200, 200, 429, 429], (4200, 0)))
