# 557. Old suspects at the front ends, tried

[Entry 363](363-what-is-left-at-the-front-ends.md) argued about some of these. Each has now been run, once, on four cores of a very busy machine.

| suspect | what the run showed | verdict |
|---|---|---|
| A reader grows an edge without limit. | It did, by four routes. | Mended: [552](552-an-edges-memory-had-no-ceiling.md). |
| Revived records outrun the sweeper. | They did. | Mended: [556](556-records-dodged-the-sweeper.md). |
| `DBSIZE` shows a key's chunk. | It did, in an earlier run. | Mended: [155](155-a-cursor-showed-where-the-index-split.md). |
| A crowd that redials evicts its own TLS logins. | 3,000 clients filled all 1,866 places within 5 s. A build without the mend of [262](262-a-crowd-evicted-its-own-logins.md) did as well in this run. | Not seen. |
| Deep pipelines make another user late. | Beside four, 11% of lone debits took over 20 ms, against 0.2% alone. None was refused. | True, and [a known issue](../../docs/known-issues.md). Less in flight would only cost the loaders their speed, since any amount can be caught by a stall. |
| Handshakes from thousands of addresses delay logins. | Beside 2,000 at a time, the slowest of five logins took 1.8 s, against 13 ms. All succeeded. | Mended for addresses that have logged in before: [623](623-a-flood-of-handshakes-delayed-every-login.md). |
| A reader takes half of a user's connections. | A user who had all 175 places kept 88. | As promised: each is sure of an equal part. |

A gRPC connection's calls are [charged to their own users](263-a-grpc-call-was-charged-to-another-user.md), which a test shows. That its place is its last user's was not run again.
