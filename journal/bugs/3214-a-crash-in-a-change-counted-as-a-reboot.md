# 3214. A crash in a change of voters counted as a reboot

**Who found it.** An independent check of the core's leads.

**How it showed.** Two of three new voters were killed between their candidacy and the Stop. One was started again, and the two sound ones waited as after a reboot.

**The cause.** A follower kept no marker.

**The mend.** It keeps one from when it is invited, and is no candidate until that is written.

An ordinary marker would be unsafe. A disk that was put back to before a Stop is a follower's again, may be invited by a voter that is late, and would then pass for current in an epoch in which it has voted.
So the marker has the number of the process that was offered, and counts only for a Stop that names that number.

**The test.** `sim.TestACandidateThatIsOnlyKilledCountsInABareMajority` and `TestACandidatesMarkerDoesNotSpeakForAnOlderDisk`.

**The cost.** One write to memory for each sync of an invited follower. It was not measured.
