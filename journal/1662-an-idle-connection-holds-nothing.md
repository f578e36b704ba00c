# 1662. An idle connection holds nothing

**The problem.** `resp.conn` had 132 methods. And each of 10,000 connections kept a stack, a pipeline and a dozen buffers, which had left the cache before its next request and which the collector had to scan.

**The parts.** A `conn` (34 methods) is the life and the lock. It has a `client`, an `admission` and an `account`. A `request` is the command at hand, the commands that are answered on the spot are plain functions of it, and a `reader` owns the input.
A request still sees all of its connection, so these are layers and not walls.

**Lending.** A server that would wait for input parks: it returns, and its coroutine serves the next connection. The reader goes back to a pool then, and the pipeline once all is answered. What has grown beyond 4 KiB stays with its connection. A source in `admit` borrows its buffers likewise.
State machines would need no coroutine at all, but `crypto/tls` cannot be driven so. Parking looks like a timeout to it, which it gets over.

**What it gave.** A lone request allocates nothing in the front end, and an idle connection has no goroutine. In single runs on a busy host an edge's own time for a lone request went from 14.1 to 12.1 µs, and **its total did not move** ([1661](1661-threads-that-own-their-connections.md)). The guess had been a quarter.
The change to `admit` was not timed alone, and the memory that is saved was not measured.

**The cost.** A charge of under 8 KiB is lowered only when the connection has gone quiet, or each request would take the lock of the users' buffers twice.
