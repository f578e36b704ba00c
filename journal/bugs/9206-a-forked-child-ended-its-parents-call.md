# A forked child ended its parent's call

**Found by** an independent check of suspected losses.

**How it showed.** The child left the parent's `with` block by `sys.exit`. The customer paid the estimate of 100, and the parent's 5,000 was dropped.

**Cause.** A call did not know its process.

**Mend.** A call belongs to the process that opened it. In a child, leaving its block does nothing, and a report raises.

**Cost.** None.

**Tests.** In Python's `test_process.py`: `test_a_forked_child_leaves_its_parents_call_alone`.
