# After `--child-lost`, the feed hid lapses

**Who found it.** An independent check of features that had not been tried together.

**How it showed.** A child died at once, and ten holds on its keys lapsed. A consumer got neither their events nor `dropped`.

**The cause.** The parent reports nothing of keys that it has ceded, and the successor began with an empty feed. A page said `dropped` only if its cursor had named the lost child's feed.

**The mend.** From format 11, a child that replaces another begins its feed with a gap, for budgets and for rate limits. That includes one that `split` founds again by itself.

**What it costs.** A consumer is told `dropped` once, even if nothing had happened meanwhile.

**The test.** `groups.TestTheSuccessorOfALostChildSaysThatEventsAreMissing`.
