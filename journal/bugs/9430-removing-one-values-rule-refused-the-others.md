# Removing one value's own rule got everybody else refused

**Found by** an independent check of the mends behind Envoy. Version 0.4 did not have it.

**How it showed.** Everybody had 10 in 20 seconds, and Ann 100,000 a day. Her rule was removed. Once a second edge loaded that edit, a visitor who made 4 requests a window was refused all 4. In a full share, 200 of 200 visitors who had a key, and room in it, were refused.

**Cause.** [An earlier mend](9415-a-removed-rule-forgot-its-count.md) entered Ann's shape in the wider rule's record, which holds for all of its values. So everybody's hits also went to a day's key that they had never had. That key needed room, and the next reload raised each window to its sum.

**Mend.** The earlier mend is undone. It gave one visitor one limit too many, once, and its cure refused all the others.

| option | why not |
|---|---|
| Charge no former key whose count is zero | An edge with the old rule would no longer see the new edge's first hits, after any edit. |
| Keep the removed rule's matcher, and let only values that fit it read its record | An edge that starts later has only the file, so the store would have to list the removed rules of each wider one. That is a new kind of record. It was not built. |

**Cost.** K111 is open again, also at a reload.

**Test.** `envoy.TestRemovingAValuesOwnRuleTouchesNoOtherValue`.
