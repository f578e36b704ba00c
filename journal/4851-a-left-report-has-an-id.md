# 4851. A report that is left has an id

**Found by** an independent check of the proofs in [4504](4504-the-proofs-of-the-front-ends-checked.md#reports-that-were-charged-by-hand).

**How it showed.** An edge stopped with reports, and an operator charged them from its log. Another edge then took them over within the hour, and the budgets paid twice.

**The cause.** Nothing made the two charges one. Only deleting the file in time kept them apart.

**The mend.** A stopping edge gives each budget's sum an id, and both the file and the line in the log have it. The next edge charges that sum behind `TH.ONCE`, and adds no other report to it. If the id was used for another command, the operator has charged it. The id begins as the key does, so it needs no further right. Its life is a week, or what `--max-id-life` allows.

**What no edge can know** is a charge by hand without the id, or under one that has ended. It is like any other debit.

**The tests** are `envoy.TestAReportThatWasChargedByHandIsNotChargedAgain` and its neighbours. It was also run on three real groups, with tagged keys, a plan and `--max-id-life 10m`.

**The cost** is one id for each such sum. In a full store or share the sum waits until there is room for that, though its key exists. The budget's looks are not refused meanwhile.
