# 8202. Loads that only store are all patient

**The problem.** By [6702](6702-patience-is-declared.md), two undeclared pipelines of one user both lose their patience. In 0.3 they did not.
These are `redis-cli --pipe` with 300,000 `SET`s each, into an idle cluster of three on six busy cores.

| refused | 2 at once | 4 | 8 |
|---|---|---|---|
| through an edge | 25% | 56% | 83% |
| at a replica | 0 | 63% | 77% |
| now, at either | 0 | 0 | 0 |

Gateways that reconnect with all that they have kept send in just the same way, and their storm never ends unless they are refused.

| rule | why not |
|---|---|
| Serve one first, and see whether it catches up and goes on | That was 0.3, with 430 lines. |
| The store was idle before | So is one that has just restarted, with its gateways waiting. |
| Its socket is always full | So is a gateway's that has kept 8,192 commands. |
| It never repeats a command | Gateways that retry at another edge, or put the time in their scripts, would never be refused. |
| It sends no greeting | Nor do some proxies. |
| **It has only stored values** | Chosen. A gateway of a quota store counts or reads, so no storm gets longer. |

The others were judged on paper. **P59 is back only in part, and P60 is not.** Four pipelines of `INCRBY` at once still had about half refused. Those that count or read must declare their patience.
