# While an edit of a period spread, two edges admitted twice the limit

**Found by** an independent check of earlier leads. It was a stated exception of P77.

**How it showed.** One edge had ten an hour, and the other already ten a day. They admitted 20.

**The cause.** Each counted under its own key, and a carry takes the higher of two counts. The old edge learnt of the edit only at its next reading of the record, up to a minute later.

**The mend.** An edge with the newer rule charges the former keys too, before it answers. The old edge then needs to know nothing, so its carry from newer keys is gone.

| option | why not |
|---|---|
| Add the two counts, with no writes | The old edge does not know that there is a second. It would have admitted 15. |
| Charge both ways | A raise that meets a charge on its way counts that hit twice. |
| Both keys in one `TH.ALL` | With groups they lie in different slots. |

**What is left.** Calls that race at an old and a new edge can both take the last of the limit, since the two keys are not charged in one step.

**The cost** is one more trip for each charged call while former counts matter, and a former key for each visitor that is new in that time. It was not timed.

**The test** is `TestEdgesWithOldAndNewRulesShareOneLimit`. An older test waited for the old edge to learn of the newer keys. It has lost that wait, and expects the same counts.
