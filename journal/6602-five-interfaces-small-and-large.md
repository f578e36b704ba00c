# 6602. Five interfaces, small and large

**The question.** Does any way in cost far more than the others? [test/interfaces](../test/interfaces) takes 1 from a window over each, and checks every answer. A small request has one key of 24 bytes, and a large one has eight of 100.

**The method is weak.** Five replicas, an edge and the stock clients shared three cores of a busy host, with 256 callers, in single runs of 1.5 s, and the waits are at 2,000 a second.
So only the processor times can be compared, and those to within a third. Slower rows also make smaller batches, which is much of their replicas' time. `make interfaces` on a calm machine should replace this.

| | p50, ms | p99, ms | peak, thousands a second | edge, µs | replicas, µs | client, µs | failed |
|---|---|---|---|---|---|---|---|
| RESP, small | 5.5 | 21.5 | 10 | 37.6 | 148.9 | 42.4 | 0 |
| RESP, large | 14.0 | 150.5 | 6 | 56.1 | 301.5 | 58.2 | 0 |
| script, small | 20.9 | 63.2 | 7 | 63.3 | 295.6 | 49.3 | 0 |
| script, large | 40.1 | 138.9 | 3 | 85.5 | 618.1 | 57.1 | 0 |
| HTTP, small | 12.1 | 33.3 | 5 | 91.1 | 289.5 | 92.7 | 0 |
| HTTP, large | 128.5 | 194.0 | 2 | 235.6 | 827.7 | 157.3 | 0 |
| gRPC, small | 10.2 | 38.9 | 10 | 50.0 | 160.0 | 76.9 | 0 |
| gRPC, large | 24.3 | 82.4 | 4 | 110.9 | 386.2 | 104.4 | 0 |
| Go client, small | 6.9 | 34.9 | 27 | 2.2 | 72.5 | 15.4 | 0 |
| Go client, large | 8.2 | 25.9 | 11 | 5.3 | 236.0 | 36.7 | 0 |
| RESP, small, TLS | 5.9 | 15.0 | 9 | 50.7 | 182.9 | 49.7 | 0 |
| RESP, large, TLS | 9.5 | 28.7 | 7 | 56.3 | 253.1 | 56.4 | 0 |
| script, small, TLS | 13.5 | 31.6 | 6 | 77.3 | 353.4 | 53.8 | 0 |
| script, large, TLS | 24.5 | 52.3 | 3 | 109.6 | 747.8 | 67.8 | 0 |
| HTTP, small, TLS | 12.3 | 43.6 | 5 | 102.2 | 300.1 | 105.8 | 0 |
| HTTP, large, TLS | 52.4 | 117.6 | 2 | 244.7 | 905.2 | 179.3 | 0 |
| gRPC, small, TLS | 12.2 | 34.7 | 9 | 48.7 | 173.7 | 68.4 | 0 |
| gRPC, large, TLS | 15.1 | 51.9 | 5 | 97.9 | 331.3 | 92.7 | 0 |
| Go client, small, TLS | 6.2 | 17.1 | 33 | 1.5 | 62.1 | 13.8 | 0 |
| Go client, large, TLS | 20.2 | 89.4 | 3 | 14.1 | 423.3 | 51.1 | 0 |

The Go client does an edge's work itself, and goes straight to the replicas.

## What it shows

- **TLS is not the gap.** It adds nothing to a third to an edge's time, and that includes the handshakes.
- **A script costs an edge half as much again as a plain command, and the replicas twice as much.** That is the runner and the commit.
- **HTTP is the worst: 2.4 times RESP at the edge when small, and 4 times when large.** In a profile of large requests, 18% read JSON, 6% wrote it, and 11% was allocating.

Two lists still went through `encoding/json` by reflection: the checks, and their replies. They were 8 and 5% of the profile, and are now read and written as objects already were. That was not timed by itself, and does not close the gap.

What is left is a map for each check and each reply, `net/http`'s request with its headers, and a coroutine that waits for each reply. To come near RESP, a body would have to be read straight into a command.
