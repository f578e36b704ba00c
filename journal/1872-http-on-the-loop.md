# 1872. HTTP on the loop

**The problem.** `make interfaces` showed that an HTTP request cost an edge 110 µs, where RESP and gRPC took 26 to 30. Only a third of that was in our handlers. The rest was net/http's two goroutines, its deadlines and the dating of every read.

| option | verdict |
|---|---|
| A second, fast path for the common requests, which hands other connections to net/http | Not built. Dates, bounds and handlers would all exist twice. |
| The loop reads and writes, and each handler has a goroutine | Kept for the operator's pages and all else that may block. |
| **net/http's parser and our handlers, as coroutines on the loop** | Chosen: package `httpd`. A test holds it to the standard server's answers. |

| on 32 calm cores, one run each | edge, µs | peak, thousands a second |
|---|---|---|
| net/http's server | 110 | 61 |
| on the loop, and JSON objects without reflection | 72 | 64 |
| that, and a quarter as many collections | 63; 67 in a later run | 78, with the client's collections reduced too; 62 |

On a busy host, the loop alone went from 121 to 90. The peak hardly moved, since Go's client takes 150 µs a request.

**The gap is narrower, and not closed.** The floor is RESP's 26 µs. A request still allocates 4 KiB in some thirty pieces, and keeps a stack that has left the cache by the time of its reply. To end that, handlers would have to give up `http.Request` and their stacks.

**The cost.** `/healthz`, `/metrics` and the profiles now need the loop to be going round. A request of HTTP/1.1 without `Host` is served, and an unknown transfer encoding gets 400 and not 501.
Without Linux, a handler does not learn that its client has gone until it writes.
