# 7300. A waiting report follows its rule

**The problem.** After an edit of a rate limit's period, each call raises the new key to the old one's count ([6201](6201-a-rule-counts-only-with-its-record.md)). That keeps the higher of two counts. A report that had waited went straight to the key under which it came, so after 4 hits and 3 that waited, a limit of 10 admitted 6 more, and not 3.

6201 proposed to carry the count before the report is sent again. *That mends only the first of four routes.*

| the report | was forgotten because |
|---|---|
| came after the edit | It reached the new key before the carry. |
| came before it | It reached the old key after the carry, when the new one had already risen. |
| came between two edits of one outage | No record ever named its rule, so nothing looked at its key. |
| was in doubt when the outage began | Its session sent it to the old key after the outage, whatever had been loaded since. |

| option | why not |
|---|---|
| Carry the sum, with a key that says how much has been carried. | It needs no change to reports. But that key would have to decay just as the old one does, which a sliding window or a bucket that is charged later does not. And carries go both ways during a rollout, so a slip charges twice. |
| A sum names its rule. | After an edit the descriptor may have another rule, such as a new one for its value. And 0.3's files name none. |
| A sum keeps its descriptor. | A value can be a header of 60 KiB. 270 such reports would fill a domain's backlog. |
| **A key spells its descriptor, so read it back.** | Built. The sender matches that against the present rules, takes a call's two steps, and charges the present key. |

A key of over 512 bytes ends in a hash. Its sum keeps the state of SHA-256 before the period (108 bytes), and the descriptor without its long values. That gives its key under any rule.

A descriptor's own `limit` has keys of the same form, and must stay where it is. Sums now say which kind they are. One from 0.3 does not, so it moves only if the record names its period.

For the last route, a report is now dated to lapse a second after it is sent, and no longer at its window's end. If it comes later and the rules are the same, the edge sends it again, so the call still gets its answer. Otherwise it joins the backlog.

**The cost.** A waiting sum takes up to three more trips in the period after an edit, and none otherwise. Nothing was timed.

**What stands.** An edit takes effect over about a second, and at each edge when it loads the file. Hits that are counted under both rules in that time are still compared, and not added. The guide says so.
