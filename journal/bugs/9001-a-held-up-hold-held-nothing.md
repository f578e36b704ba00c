# 9001: A held-up TH.HOLD was granted, and held nothing

**Found by** an independent check of recorded histories.

**How it showed.** Three of five replicas paused for 2.2 s. A hold of 100 for two seconds was then granted, and 23 ms later a second one got the same 100.

**Cause.** Its life counted from its arrival at the edge. That was meant to keep a late copy from extending a hold, but it also applied to the try that opened, raised or renewed one.

**Mend.** In format 11 the life counts from when the command runs, as a `TH.RESERVE`'s does. A late commit of a script moves it like any other life.
Keeping the arrival for plain repeats would not do: a late copy and a late renewal are the same bytes, and the renewal needs its whole life.

**Cost.** A copy that is up to five seconds late extends its hold by as much, or opens a lapsed one for a whole life. That holds too long, which is safe. P116 now says that it takes nothing twice.
`TestALateCopyOfAJointHoldIsJudgedAsOfItsArrival` demanded the old end, and now demands the new one to the millisecond.

**Left as it is.** An outage that outlasts `ttl_ms` still makes a hold on keys lapse. Unlike an account's lease, that time is the caller's own, and P115 promises that no hold is found after it.

**Test.** `TestAHoldThatIsHeldUpLivesFromItsGrant`.
