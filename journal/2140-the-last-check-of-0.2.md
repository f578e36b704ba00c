# 2140. The last check of version 0.2

[2060](2060-the-fault-suite-on-the-rebuilt-store.md) has the fault suite. This is the rest, and **it ends with defects that are not mended and have no test.**

## Found and open

- **A split onto former voters.** Three founders were moved out by `members set` and a spare, and then became the child of a split. Some edges then refused everything with "the groups overlap". It is a race, and needs no fault.
  In one such run, with short pauses, `TH.PLAN SET` answered `OK` and the child kept the old plan. That is a lost write.
- **`-splits -seed 211`:** a simulated replica used 140,017 bytes of disk, under a bound of 139,264. Not traced.
- **`-followers -seed 1831`:** a simulated replica stopped, since the histories might differ. Not traced.
- **Events.** A refusal and then a negative `TH.ADD` are listed the other way round. Inside `MULTI`, such an add raised no `exhausted`.
- redis-py in Cluster mode does not send `MSETEX`. The mend that 2120 describes is not in this version.

## What ran

| | commit | result |
|---|---|---|
| all 217 models | edbb9c3a | as listed |
| 20,000 fresh seeds from 7,000,001 | 682fa4b9 | passed |
| `sim-strict`, `-members`, `-tenants`, `-scripts` | 682fa4b9 | passed |
| `sim-splits`, `sim-followers` | 682fa4b9 | one seed each failed, as above |
| 32 fuzzers, five minutes each | f3becb69 | two failed, and are mended: a stored plan was not validated at a load, and one fuzzer used a decoder without commands |

## Not run

`sim-losses` to its end, `sim-hostile`, `make sim` on its own seeds, `make storms`, `make p99`, and a split under 300,000 commands a second.
