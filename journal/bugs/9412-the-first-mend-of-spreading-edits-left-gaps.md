# The first mend of spreading edits left a race, and ended too soon

**Found by** comparing two mends of [that bug](9812-a-spreading-edit-doubled-a-limit.md), which were written at the same time.

**How it showed.** A call that was between its looks and its charge at the new edge was admitted after the old edge had used up the limit. And once the old counts had ended, as they do within a minute for a limit by the minute, edges that still differed admitted 20 of 10 again.

**Cause.** The former key was charged after the verdict, and only while its count was carried.

**Mend.** Both keys are in one `TH.ALL`, with a look that lets the former grow only by what the new rule had left. That is possible with groups too, since a domain is kept in one slot. With one step there is no hit on its way, so edges can charge both ways.
They go on until five minutes after the last sign of the other shape. While they differ, each renews its place in the record every minute.
Refunds and waiting reports go the same way. Where the keys cannot be in one command, the first mend stays.

| option | why not |
|---|---|
| Add the counts, and raise nothing | The old edge learns of the edit up to a minute late. A day's count would also leave a week's limit at midnight. |
| Let the record say which rule all edges use | An edge would have to read it before it trusts its own file, and a restart of an old edge would undo the edit for all. |

[An overdraft](9814-an-edit-forgave-an-overdraft.md) is carried as before, but a bucket now gets at most its burst and the old overdraft. At ten a minute, it would have taken a month over 500,000 that a large daily limit had allowed.

**Cost.** For at least five minutes after such an edit, a call takes one more trip, and a visitor has two keys. The trip after the charge is gone. It was not timed.

**What is left** is K85: keys that lie apart, and an edge that has been idle.

**Tests.** `envoy.TestCallsThatRaceAtAnOldAndANewEdgeShareOneLimit`, `TestEdgesCountTogetherForAsLongAsTheirRulesDiffer`, and the others in `mirror_test.go`.
