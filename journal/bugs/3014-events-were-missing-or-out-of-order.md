# 3014. Events were missing or out of order

**Found by** independent checks of metering and of the known issues.

**How it showed.** In four ways.

1. An add in `MULTI` that overdrew an empty budget raised nothing.
2. A refusal was listed after the exhaustion that a later add caused.
3. A `SPEND` on several keys was not reported again after a top-up.
4. A joint hold's lapse came after later events of its key.

**Cause.** Adds had one rule when blind, and another as writes. A blind add has its key's last time, and ties went by kind. The minute of quiet looked only at the first key. A barrier that was held up found lapses only up to its own stamp.

**Mend.** All in format 9. Both kinds of add use `Feed.Overdrawn`. In a tie, a refusal with something left comes first. The quiet ends when any of the keys has run out again. A barrier also takes the lapses that their keys' own times have passed, and the feed itself tells which it has already.
Dating each event after its key's other waiting ones was rejected: a full feed drops those at different moments on different replicas. So a refusal by a budget that is wholly held can still come after an exhaustion with the same time.

**Test.** `TestWhatIsAnEvent`, `TestALapseComesOnceAndBeforeItsKeysLaterEventsThoughBarriersLag`.

**Cost.** A barrier reads its waiting events once or twice more, and the heads of the last minute's pages. Not measured.
