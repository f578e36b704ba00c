# 4205. Wrong answers of the store that stay

These designs were weighed, and none was built.

| known issue | design, and what stands in its way |
|---|---|
| A late reserve after a settle without room | To give over 128 settles their tombstones sends them to a runner in a full store, where no commit holds them. Version 0.2 ran those. An error for that one settle would leave the reserve just as open. |
| A sliding window after a hold of over 16 checks | The record would need 12 KiB. A draft's table is on the heap, and takes 4 KiB. |
| A life that a script sets | A commit could mark the keys whose lives it begins, and the machine add its delay to those. A life that was worked out from `PTTL` must not be marked, or a busy key would never end. |
| A barrier among a deleted key's holds | A list of the counters by their soonest hold would never lead to a dropped one. It takes room that nearly full stores lack. |
