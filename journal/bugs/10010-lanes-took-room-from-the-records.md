# Lanes took room from the records

**Found by** an independent check of lanes, before they were released.

**How it showed.** With 512 MiB and three threads, a store that 0.4 had filled to 0.92 started at 1.03, and refused calls. A tenant inside its share took the common room from 0.88 to 1.01. A few thousand customers and keys of many sizes were enough. At 4 GiB they cost 3% of the room.

**The cause.** Lanes lived on the table's allowance for started pages, which we took to be mostly unused. Keys of many sizes use it. Whatever went beyond it was charged to the records, and to no tenant.

**The mend.** That charge is gone. `Config.LanesBytes` is the worst case of lanes, about 15 MiB each, and relies on nothing of the trunk's. The limit of Go's heap is lower by that much. A replica has only as many lanes as fit in a twenty-second of the machine's memory.

| other ways | why not |
|---|---|
| the slack of the plan alone | It is 40 MiB at the defaults, which is two lanes. |
| fewer zones in the trunk | Even with one zone and that slack, only about seven lanes fit, and walks over keys get slower. |
| coarser sizes in branches | The prices of calls and receipts cover only today's rounding, and are part of the format. |
| smaller pages in branches | Parts of a page could not go back to the trunk, so what one lane frees would be lost to the others. |
| smaller buffers for clients or changes | Those bounds would then depend on the lanes. |

**What it costs.** At 4 GiB there are still nine lanes, and the heap's limit is 840 MiB, where it was 972. We did not time that. 2 GiB has four lanes where it had five, and 1 GiB or less has none.

**What is left.** The heap's limit is soft, and its parts have kept their own limits. So the sum of every worst case is 92 MiB over the default bound (K210). A sparse index is still charged lane by lane (K211).

A check from outside with 160 MiB of memory and 256 MiB of disk passed that bound, by 6 MiB with the lanes that tests force on it, and barely without any (K212).

**The tests.** `quota.TestLanesTakeNoRoomFromRecordsOfManySizes`, `table.TestBranchBytesCoverEveryStartedPage` and `bounds.TestTheHeapGivesUpWhatLanesCanTake`. The first replaces a test that required the charge.
