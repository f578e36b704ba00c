# A command outlasted its timeout, and a WebSocket got 403 for an outage

**Found by** an independent check of suspected losses, and one of what the code relies on.

**How it showed.** A charge took 2.7 s with a timeout of 2 s. A refusal and an outage both gave a WebSocket 403.

**Cause.** The last try got its whole time, and the wait for earlier usage had a timeout of its own. A close before the handshake becomes a 403 in ASGI.

**Mend.** One deadline covers the wait and all tries. A WebSocket gets the HTTP answer where the server allows that, and is otherwise accepted and closed with 1013.

**Cost.** The plain client has a small pool of its own, since redis-py's takes no deadline. Its look-up of a name, and a handshake that trickles, can still take longer.

**Tests.** In `packages.TestEveryClient`: "a command keeps its timeout". In Python's `test_process.py`: `test_a_websocket_learns_why_it_is_turned_away`.
