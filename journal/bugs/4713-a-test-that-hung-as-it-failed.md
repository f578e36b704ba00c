# 4713. A test that hung as it failed

**Found by** CI. With its planted bug, `TestOnePacketIsDatedExactlyHoweverLongItWaits` had not ended after six minutes, and was stopped by hand.

**Cause,** by reading. When its set-up gave up, it closed a loop whose one task still waited for the test.

**Mend.** It releases that task first. It asserts what it did before. **Cost.** None.
