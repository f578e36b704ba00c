# What an Envoy call charges, and in how many commands

## Whether a refusal costs anything

**Problem.** envoyproxy/ratelimit counts every hit, so a request that one limit
refuses drains the others. Our own commands charge nothing on a refusal, but
Envoy's `apply_on_stream_done` reports usage in a call that looks like any other,
and that usage is real whatever we answer.

**Choice.** Each rule says `charge: always` or `charge: admitted`. Windows default
to the first, so that existing files behave as before, and a budget must say.

Two kinds of check refuse a request by a test that `TH.ALL` does not make: rules
in `quota_mode`, and a look at a budget, since a debit of 0 fits a balance of 0 and
an account that never paid would get a free call. When one of those shares a
request with an `admitted` rule it runs first, at the price of a second round trip.

## One command for each descriptor, or one `TH.ALL` for the call

A call of plain rules can go either way. One `TH.ALL` is fewer commands. Separate
commands conflict with less, and fail separately.

**Measured** with `experiments/envoy-one-all` (its patch applies to e3bf71d): five
replicas and an edge, two threads each, 64 callers, three descriptors a call, three
alternating runs of 5 s. The 32-core machine was busy with other work (load average
about 80), so these compare the two and say nothing of capacity.

| descriptors | sent as | calls/s | p99, ms | replicas' CPU, µs a call |
|---|---|---|---|---|
| all spread over 100,000 keys | separate commands | 5,034; 5,876; 7,333 | 34; 32; 24 | 580; 581; 508 |
| | one `TH.ALL` | 5,251; 5,843; 6,485 | 35; 30; 29 | 621; 573; 530 |
| one shared by every call | separate commands | 5,529; 7,748; 5,586 | 29; 25; 33 | 547; 516; 551 |
| | one `TH.ALL` | 9,489; 5,327; 5,457 | 24; 33; 32 | 503; 557; 549 |

We expected a shared key to hurt `TH.ALL`, and saw no difference beyond the noise.
At this rate the replicas' cost is probably that of a batch, not of a command; the
question is open for a loaded cluster.

**Choice.** Separate commands, for how they fail. Envoy admits a request whose call
fails. In one `TH.ALL`, an `OOM` for one new key would hide that another descriptor
is over its limit; apart, we can still refuse. `TH.ALL` is used only when a rule
asks for all or nothing.

## Also tried

- **A pool of gRPC stream workers** (`grpc.NumStreamWorkers(256)`). For 100,000
  calls, client included, it took 6.1 to 6.3 s of CPU against 5.9 to 6.1 s without.
  Left out. Our handler with an in-memory state machine is 3.4 µs of a call.
- **Whether the exact-count test can fail.** With the edge's numbering of commands
  removed, it failed six runs of six: 554 to 577 admitted where 600 were due.
