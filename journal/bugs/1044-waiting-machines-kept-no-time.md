# 1044. Machines that waited kept no time

**How it showed.** Found by a tester, on real processes. All five machines rebooted, and three ran with right clocks while they waited for the rest. Then their clocks jumped and they restarted,
or one of them booted fast together with the other two. Either way an hour of keys ended. Both were regressions, from [1154](1154-one-broken-link-hid-an-empty-folder.md).

**The cause.** Since 1154 a rebooted replica did not believe its clock until it had joined, which can take hours. Until then it was no anchor, and saved nothing in its stopwatch.

**The mend.** That wait is taken out, with that of [1071](1071-rebooted-clocks-did-not-wait-for-an-empty-folder.md). Both were for a machine without a folder, which could not speak before the others voted.
Since [1230](1230-an-empty-folder-kept-its-time-to-itself.md) it answers at once, so their tests still pass. The wait is again two seconds from when a majority is heard, and longer only if such a machine has been heard of.

**The tests.** Both cases of `sim.TestMachinesThatHaveWaitedKeepTheTime` failed without the mend. It has a planted bug, and so has the new `TestAJumpIsNotFollowedWhileAWaitIsProlonged`.

**The cost.** A machine that has stayed up, but whose replica starts more than two seconds after a majority that booted fast, again comes too late. That was the known issue before 1154, and the README never stopped saying so.
`TestAnAnchorThatStartsLateIsAwaited` is now expected to fail. Both cannot be had from these clocks: machines that have waited are believed, or they are not, and nothing they hear meanwhile says whether they booted right.

**A changed test.** With links of 700 ms, `TestAnAnchorWithoutAFolderThatHearsNoMajority` leaves time 700 ms ahead, with this mend or without it. That is the [known](1200-slow-links-hid-an-empty-folder.md) remainder, which the run allows.
Its rehearsal of a loss allowed 5 ms, and had passed only because no barrier in it carried that lead. It now allows the link's delay, in that case alone.
