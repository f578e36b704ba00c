"""Reserves the most that a model call can cost, then settles what it did cost.

    pip install -r requirements.txt && python service.py
    redis-cli -p 7379 TH.ADD tokens:ann 1000
    curl -d '{"account": "ann", "prompt": "say it twice", "max_tokens": 100}' localhost:8000

However many calls run at once, an account cannot spend more than it has. If
this process dies in the middle of one, the hold lapses and the tokens return.
"""

import json
import os
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import redis

HOLD_MS = 120_000  # longer than the slowest model call

tallyhouse = redis.Redis.from_url(os.environ.get("TALLYHOUSE_URL", "redis://127.0.0.1:7379"))


def call_model(prompt, max_tokens):
    """Put your model here. This one says the prompt twice; a word is a token."""
    if not prompt:
        raise ValueError("the prompt is empty")
    words = (prompt.split() * 2)[:max_tokens]
    return " ".join(words), len(prompt.split()) + len(words)


def complete(account, prompt, max_tokens):
    if not isinstance(max_tokens, int) or max_tokens < 0:
        raise ValueError("max_tokens must be a whole number, and not negative")
    key = f"tokens:{account}"
    estimate = len(prompt.split()) + max_tokens
    # The hold's name makes both commands safe for redis-py to resend.
    hold = uuid.uuid4().hex
    granted, balance = tallyhouse.execute_command("TH.RESERVE", key, hold, estimate, HOLD_MS)
    if not granted:
        return 402, {"error": f"this may cost {estimate} tokens", "balance": balance}

    cost = 0  # a call that fails is free
    try:
        text, cost = call_model(prompt, max_tokens)
    finally:
        _, balance = tallyhouse.execute_command("TH.SETTLE", key, hold, cost)
    return 200, {"text": text, "cost": cost, "balance": balance}


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        try:
            status, reply = complete(**json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        except (TypeError, ValueError) as error:
            status, reply = 400, {"error": str(error)}
        except redis.RedisError as error:
            status, reply = 503, {"error": str(error)}
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps(reply).encode())


if __name__ == "__main__":
    ThreadingHTTPServer(("127.0.0.1", int(os.environ.get("PORT", 8000))), Handler).serve_forever()
