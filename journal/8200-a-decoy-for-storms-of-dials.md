# 8200. A decoy for storms of dials

**The problem.** Storms of HTTP callers that hang up and dial again [did not end](7701-a-sleeping-loop-kept-the-processor.md) from about 70% of the capacity. **Now most do, but not all.**

**The filter that ignored callers was taken out again, since only root may set it.** The figures below were measured as root, with that filter. [8900](8900-a-decoy-that-needs-no-privilege.md) has what replaced it.

**The roofline** is 7701's: a try that is turned away must cost under a third of a request, which takes 42 to 55 µs. We measured four ways.

| | µs of the edge |
|---|---|
| accept and close | 17 to 18 |
| a 503 on an open connection | about half of a request |
| a second listener, whose whole queue is reset | 10, and 16 in a storm, since each reset wakes a caller |
| a second listener that answers the dial and ignores the rest | none for a dial; about a twentieth of the edge for renewing it |

## What we found

The callers noted what became of each try.

- **New connections pushed out the old.** They belong to no user yet, and so have a turn of their own on the loop. A first request took 20 ms while those of open connections took over 100, and were given up. The edge let in 1,000 a second, and lost as many.
- **The early 503 was itself a resting point.** In one quarter of a second 3,438 tries got it, and 250 were served.

## The designs

An edge on one core of 32, one run each. The capacity was about 24,000. A cell has the percent in time in each of the five seconds after the cause, and is bold if the storm ended.
A *gate* lets nobody in while requests inside have waited so long. The switches are in [a patch](../experiments/storms/dials-switches.patch).

| | `stall`, 17,300 a second | `surge` | `stall`, 20,400 | `surge` |
|---|---|---|---|---|
| as it was; the host withheld 13% | 0 1 4 5 5 | 0 3 4 4 4 | 1 1 2 5 3 | 2 6 8 8 8 |
| a gate of 20 ms, and no 503 | 4 10 18 28 44 | **21 58 95 100 100** | 7 16 23 33 41 | 0 1 2 2 2 |
| that, and the listener that is reset | 74 100 100 100 96 | **5 63 100 100 100** | **82 100 100 100 100** | 4 12 29 88 100 |
| that gate and the decoy; 5% withheld | **82 100 100 100 100** | 52 77 77 100 99 | 1 0 19 67 72 | 2 7 22 79 47 |
| those, and the 503 | **41 100 100 100 100** | **18 97 100 100 100** | **45 100 98 100 100** | 6 6 5 36 78 |
| **the decoy and a gate of 10 ms, and no 503** | **81 100 100 100 100** | **57 100 100 100 100** | **78 100 100 100 100** | **16 44 100 100 100** |

We built the last. Unlike the prototype, its gate holds back only the storm's own addresses, and lets one in every 10 ms. Otherwise one busy user could keep probes out.

| the product, on 32 calm cores | a second | in time | |
|---|---|---|---|
| `http/edge1/stall` | 20,400; 20,400; 17,340 | 78 100 100 99 100; 56 74 99 100 100; 80 99 51 57 99 | two of three ended |
| `http/edge1/surge` | 20,400; 17,340; 17,340 | 29 70 62 93 100; 28 87 100 100 100; 61 100 100 100 100 | two of three ended |
| `http/edge2/pause` | 18,870 | 57 88 99 99 100 | ended |
| `http/replicas/stall` | 25,500 | 2 72 83 100 90 | lasted |
| `grpc/edge1/stall` | 68,000, twice | 22 99 99 99 99; 70 100 100 100 100 | both ended |

The rates were fixed at 85% of an earlier capacity, but for the replicas'. Four starts were not calm at that, and were played again at 72%, so the load was often nearer the capacity than 85%.
A storm that lasts now leaves over half in time, where it left under a tenth. Nothing was changed for gRPC. With its early refusals switched off, three of four storms had nothing in time.

**The cost.** The kernel knows addresses, and not users. So a caller who shares an address with a storm has most dials reset meanwhile, which is a known issue. Strangers alone cannot begin that.

## Wrong guesses

- That 7701's listener which is reset would be cheap enough. On a slowed edge the resets took 70% of its time.
- That six cores can show such a storm. Their callers ran out of time first, and had a storm of their own. With the edge slowed to a third, the host's speed swung by half, and hid the differences.
