# 3615. Four bugs of scripts and holds that stay open

Each was shown, and has a test that is expected to fail.

**A debt on the wrong key.** Found by an independent check of the core. A call held an allowance of 100 and 50 of a prepaid key's overdraft. A spend that ended at the allowance's key was admitted by its own overdraft, and was paid from the held allowance. The first close then left the prepaid key at -100.
[3030](../3030-a-held-allowance-is-an-advance.md) makes no debt while any allowance is left, held or not. To charge the overdraft instead would give a customer with one key a debt whenever an estimate was too high. A mend needs each advance to say how much of it is overdraft, and for which key. `TestAnOverdraftLeavesAHeldAllowanceAlone`.

**A barrier among the holds of a deleted key.** Found by reading. On one real replica, 952,000 holds were aimed at one moment, and their key was deleted 50 ms before it. Another key waited for 669 ms.
The barrier cannot stop after so many, since replicas have swept different ones, and their feeds would differ. `TestABarrierLooksAtFewHoldsOfADeletedKey`.

**A script that uses the time, at a distant replica.** Found by reading. With 200 ms more each way, every try got `TRYAGAIN`. To accept it would shorten the lives that it sets, and to draft it ahead would tell it a time from the future. `sim.TestAScriptThatUsesTheTimeRunsAtADistantReplica`.

**A script that names an undeclared key by the microsecond.** Found by reading. Each round is a new command with a new time. To keep the first round's time, a call would have to carry it, and it would fail at any write to the script's other keys. `TestAScriptMayNameAKeyByTheMicrosecond`.

A lead was only read: a script that names a plan conflicts as a write with every spend under it. That costs time and no answer, and the conflicts of a logged command can change only with a new flag.
