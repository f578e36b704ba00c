# 3503: A salvage forgot the lag

**Found by** independent checks of the known issues and of the operator's tools.

**How it showed.** A cluster's time lagged by two hours. After a salvage and a promotion, keys, holds and ids with an hour to live were gone, and a repeat was charged again. `promote` refused the negative `--rewind` that the runbook advised.

**Cause.** The folder's label has the lag, and the salvage did not read it. A flag may be negative only if its help says so, and `promote` had its own text.

**Mend.** A salvage records the label's lag, unless that machine knew its own clock to be the fast one. The two commands share one flag. A backup now also records a lag in format 7, or when too few replicas answer, where it only printed advice.

One machine cannot tell a lag from a fast clock. To believe it would put the new cluster's time ahead, and end windows and periods early. So such a lag is marked as unconfirmed, and `restore` refuses it if it leads beyond the
restoring machine's own clock. Cutting it down to that clock would give each replica another state.

**Tests.** `TestASalvageKeepsALagThatTheRestoringMachineBelieves`, `TestPromoteTakesANegativeRewind`. Two tests of the printed advice now check the recorded lag.

**Cost.** 0.2 cannot read a file with an unconfirmed lag, nor 0.1 one with any lag. Both say so. `restore --keep-format` still makes a folder that they run.
