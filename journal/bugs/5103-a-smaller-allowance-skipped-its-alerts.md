# 5103: A smaller allowance skipped its alerts

**Cause.** An alert was raised when one command's use crossed it under the present allowance. Cutting 1,000 to 500 took a key from 45% to 90% with no such command.

**Mend.** Books keep the percentage that was gone when they were last written. The key's next `SPEND` of more than 0 raises every alert between that and the present one.
It does so even if it is refused, since a key that is over the new allowance is never charged again. Raising them when the plan is set would mean a walk through every key.

Books of format 9 lack the figure, and count as fully alerted until their next charge. So the upgrade repeats no alert.
