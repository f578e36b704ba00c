# 6201. An Envoy rule counts only with its record

**The problem.** [5570](5570-a-record-of-each-envoy-rule.md) left one kind of wrong answer: a call went on to its charge whatever became of the steps before it.
So counts were lost at an edit if the record had found no room or right, and a visitor was admitted on an empty key if the read of the record, the look at the old key or the raise was shed or in doubt.

| option | why not |
|---|---|
| No record: take the period out of the key. | Edges of 0.3 and 0.4 would count apart during the upgrade, and the store would have to convert between algorithms. |
| No record: look at every key that a visitor could have. | Multipliers make them countless, and nothing would date the edit. |
| No record: the file names the former period. | An edge that starts cannot tell that this was forgotten. |
| Without a record, serve those who have a key. | Their counts are the very ones that an edit would lose. |
| **Fail closed.** | Built. A check whose record or carry fails ends with that error, as if its charge had had it. |

The existing rules then decide: a full share or a flood refuses the request, an outage fails the call, and a report of usage waits in the backlog. An error that left the step in doubt becomes `TRYAGAIN`, since the hits surely have not run.

5570 feared that this shuts out visitors who have a key. But no key can now be made before the record, and to write a record again takes no room. That leaves a share which is full at the upgrade from 0.3, and an edge without the right. Both are in the changelog, and the log names the keys.

## The record

| before | now | why |
|---|---|---|
| The present shape came first, and a write replaced the whole row. | Each shape keeps its place and has the time at which it began. A write touches only the places that it changes. | Found while writing the trial below: a write in doubt that landed after the next edit would have erased the newer shape. Edges with old and new files also no longer overwrite each other, so the remembered date of an edit is gone. |
| Windows of a century. | Sliding windows, for the rule's own span and two days. A record in use is written again each day. | Records of removed rules stayed for ever. A look that names the longest period reads a number of any life. |
| Known for ever. | Known for an hour after the last success. | A record can now end. |

**The cost.** A window's record has 4 keys in place of 2. A rule's first call takes up to two trips before its charge in place of one, and all calls that come during those trips make them too: one leader for all connections would need a way to wake them, and a successor if it hangs up. Nothing was timed.

## The check

The outside check's trial `edited-rule` gives a rule a new period and any algorithm every two seconds, through all faults, while six members use up a limit of eight. None may be admitted a ninth time, or be refused early.

## What stands

The carry takes the higher of two counts, and not their sum. So hits are forgotten if one visitor comes to edges with different files in turn, or has a report waiting while the count is carried. The guide says so.
It would be exact if edges with the edit also charged the old key. That would double the keys of new visitors for as long as the old period lasts, which may be a year.

The case of the waiting report is a known issue, since it needs only one edge. The mend is to carry the count before the report is sent again. A waiting sum must then name its rule, also in the file that the next process inherits.
