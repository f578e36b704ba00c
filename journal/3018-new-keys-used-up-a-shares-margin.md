# 3018: New keys used up a share's margin

**Found by** an independent check of the front ends.

**How it showed.** Pipelines of new keys filled a share. Customers that existed then got `OOM` for every `TH.SPEND`, even of 0.

**Cause.** Commands that arrive together may pass their limit by the proposers' standing parts. Those were half the margin, and so was the limit for growth. Large values could take it from small ones in the same way.

**Mend.** The standing parts are a quarter of the margin. Format 9 also moves the limits apart. It cannot be sooner, since a proposer of 0.2 would then take the tenant beyond its margin.

| in parts of the margin | new records reach | large values: limit, reach | small values: limit |
|---|---|---|---|
| 0.2 | 1/2 | 1/4, 3/4 | 1/2 |
| format 8 | 1/4 | 1/4, 1/2 | 1/2 |
| format 9 | 1/4 | 3/8, 5/8 | 3/4 |

A wider margin would keep the standing parts, but shares that fit their store today would then not.

**Tests.** `TestNewKeysThatArriveTogetherLockNoCustomerOut`, `TestEachNeedLeavesSomeOfASharesMarginForTheNext`.

**Cost.** A proposer must claim room, or look a key up, at half the load that needed it before. Not measured.
