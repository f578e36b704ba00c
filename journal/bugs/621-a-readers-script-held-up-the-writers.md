# 621. A reader's script held up the writers

**How it showed.** A user who might only read a hot key ran slow scripts on it, and the p99 of its writers rose from 15 to 50 ms. Writers with short deadlines starved those scripts in turn.

**The cause.** A script ran first and committed afterwards, which needs its keys unchanged for a round trip. On a hot key only waiting writers can give it that.

**The mend.** A call that may only read needs no such thing. After one failure it commits first, with a glance that cannot fail. The machine hands its keys to the runner
at that very command, and the script runs on the copy. A copy from just afterwards would not do: adds commute, so two readers could each see an add that the other missed.

**The test.** `replica.TestAReadersScriptDoesNotSlowAHotKeysWriters`, `TestHurriedWritesToAHotKeyLetAReadersScriptRun` and `quota.TestAGlanceShowsItsOwnPlaceAndLeavesNoTrace`, which have planted bugs.
`replica.TestReadersOfAHotKeySeeOneHistory` and the simulator's scripts check the answers.

**The cost.** Up to two more drafts on a replica, of at most 512 KiB of values each. A user's other scripts at that replica wait for its glance, which is one round trip. Speed was not measured.

**Still open.** A script that may write must still find its keys unchanged, even if it then writes nothing, since another copy of it might. So it still insists.
`TestAScriptThatMayWriteDoesNotSlowAHotKeysWriters` is expected to fail.

**The attack.** A second reader found that calls which share a glance [could miss a hold's end](790-readers-that-shared-a-glance-missed-a-holds-end.md).
Fresh seeds of the simulator's scripts and watches found nothing. The drafts, like the workers', have no line in the plan of the bounds, and come out of the 48 MiB for the program.
