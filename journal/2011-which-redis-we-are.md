# 2011: Which Redis we are, and what we refuse

`INFO` said 7.2, scripts said 7.0, and the commands were 7.0's.

| option | |
|---|---|
| report 7.0 | It needs no other change, but lowers a number that clients of 0.1 have seen. |
| **report 7.2** | Chosen. It needs `ZRANK .. WITHSCORE`, and the shortest spelling of a score. |
| report 8.8 | Clients would expect the fields of a hash to expire. |

We had expected only `WITHSCORE`. But 7.2 also writes `0.1` where 7.0 wrote `0.10000000000000001`, so two recorded replies changed. The comparison now runs against 7.2.11, and against 8.8.0 for `INCREX`, `MSETEX`, `DELEX`, `DIGEST` and `SET .. IFEQ`.

It met two faults of Redis's own, and now avoids them. 7.2.11 lets `LSET` take an index of 2^63 - 1. 8.8.0 answers twice to a `SET` with `GET` and a malformed digest.

## Refused

- **`PUBLISH`.** Answering 0 would pass a quick trial, and leave subscribers waiting for ever.
- **`SCAN` in a script.** A commit expects the keys that it names. It cannot expect that no other key matches a pattern, short of conflicting with every write.
- **Fields that expire.** A read that sees something end must record that, or a later read at a replica with a slower clock sees it again. For a key, that record is a few bytes. For a field it is the hash's new value, which only a writer's commit may carry.

## Limitador

It runs, but adds each counter's name to a set that it never trims. That only wastes memory in Redis. Here the set is full at about 13,000 names, and new counters then fail. A larger set needs a head of two levels, and a runner that loads only the pages which a command uses.
