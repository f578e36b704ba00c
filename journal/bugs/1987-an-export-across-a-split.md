# 1987: An export across a split

`TH.BOOKS` gave 131,356 rows for 100,000 customers while a group was split. A listing goes through the groups in turn. It had read part of the parent before the slots left, and then read all of the child.

| option | |
|---|---|
| Allow repeats, as `SCAN` does | Whoever sums the rows bills twice. |
| Let the child go on from the parent's place | The cursor has no bits for a place for each split. |
| **Count the groups in the cursor, and fail if there are more** | Chosen. Splits are rare, and an export of 100,000 takes seconds. `TH.TOP` starts again by itself. |

We feared that the parent's stale copy of a row could be listed as closed. It cannot, since a group lists only the slots that it serves.
