# HTTP was outside the memory bound

**Problem.** A replica planned its memory for RESP connections alone, and then allowed as many again on the HTTP port. Reading the code showed two more holes. `net/http` parses headers before anyone has shown a credential, and 32 KB of tiny ones took about 500 KB. And a client that promised a body to `/healthz` and never sent it kept its connection for ever.

**Measured** on one replica with `--max-memory 1GiB`, with 2,400 connections that each send one thing and then wait. Peak resident memory in MiB, from 37 at rest, one run each:

| each sends | a limit for each port | one limit, and requests counted in bytes |
|---|---|---|
| a whole small request | 86 | 86 |
| all but the end of a 130 KB body | 477 | 68 |
| 6,400 empty headers, and no end | **1,231** | 133 |

**Options.** Charging each HTTP connection its worst case would leave room for about 120 of them at that bound. Counting bodies in the handler misses the headers. Neither was built. We count the bytes as they come off the socket, and plan for them to grow 16 times.

**Choice.** All ports share one count, so RESP keeps the default that it had; the front ends' share of the memory went from 8% to 10% to pay for requests. The price of sharing is that RESP clients could lock out the probes, and get a healthy replica killed. So HTTP has 16 connections more.

**Still not counted:** gRPC calls in progress, which only an edge serves, and an edge has no memory bound; the responses of the operator's pages; and the frames of the native protocol, of which a logged-in client that does not read can make a replica hold 16 MiB and more on each connection. [Entry 42](42-a-window-for-each-connection.md) counts them.
