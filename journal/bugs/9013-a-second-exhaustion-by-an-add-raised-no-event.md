# 9013: A second exhaustion by TH.ADD raised no event

**Found by** an independent check of the clients and the feed.

**How it showed.** `TH.ADD` emptied a budget three times, 4 s apart, with a top-up between. The feed had one `exhausted`, so a consumer that tops up on that event was not told again.

**Cause.** A key that goes on being overdrawn is reported once a minute. The feed went by the key's last event, and could not ask a blind add whether it had found funds, since that depends on the order of the adds.

**Mend.** In format 11, for a key that was reported as empty within the minute, the feed sums the negative adds until the barrier. If the key ends empty, and would have something without them, it has run out again. Neither number depends on the order.
Whether the key had funds at the last barrier would not do: it misses a top-up and a drain within one second.

**Cost.** A negative add looks its key up among the latest events. If a top-up is smaller than the adds beside it, an empty key may be reported again, though it never had funds in between.

**Test.** Three stories of `TestWhatIsAnEvent`.
