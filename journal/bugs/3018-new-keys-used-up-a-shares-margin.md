# 3018: New keys used up a share's margin

**Found by** an independent check of the front ends.

**How it showed.** Pipelines of new keys filled a share. Customers that existed then got `OOM` for every `TH.SPEND`, even of 0.

**Cause.** Commands that arrive together may pass their limit by the proposers' standing parts. Those were half the margin, and so was the limit for growth. Large values could take it from small ones in the same way.

**Mend.** The standing parts are a sixth of the margin. Format 9 also moves the limits apart. It cannot be sooner, since a proposer of 0.2 would then take the tenant beyond its margin.

| in parts of the margin | new records reach | large values: limit, reach | small values: limit, reach | renewals: limit |
|---|---|---|---|---|
| 0.2 | 0.50 | 0.25, 0.75 | 0.50, 1 | 0.50 |
| format 8 | 0.17 | 0.25, 0.42 | 0.50, 0.67 | 0.50 |
| format 9 | 0.17 | 0.28, 0.44 | 0.56, 0.72 | 0.83 |

The first form had a quarter, and one limit for the last two: see [entry 3538](3538-a-full-share-refused-a-close.md).
A wider margin would keep the standing parts, but shares that fit their store today would then not.

**Tests.** `TestNewKeysThatArriveTogetherLockNoCustomerOut`, `TestEachNeedLeavesSomeOfASharesMarginForTheNext`.

**Cost.** A proposer must claim room, or look a key up, at a third of the load that needed it before. Not measured.
