# A write searched the shared list between the ends of joint holds

**Found** earlier, and listed as K3.

**How it showed.** A write on a budget with very many holds of `TH.HOLD` that had just ended stalled all commands, for about 0.3 s a million. That needed as many holds of `TH.RESERVE` on other keys, ending between them.

**Cause.** A write reports the lapses of its key's holds of `TH.RESERVE`. The first 256 of those lay in a list that all keys share, and a counter's tree does not say of which kind a deadline is. So the write looked in that list at each deadline.

**Mend.** When a counter gets its 257th hold, of either kind, its holds move to its own list, and stay there. So a write either meets at most 256 deadlines, or needs only that list. A load does the same. Sets of format 8 are left as they were, since a later set may own their holds.

**Cost.** The move takes up to 256 steps, at most once between two barriers for a key. Each barrier looks at every large counter that has only joint holds.

**Tests.** `TestAWriteLooksAtFewEndingsOfOtherKeys`, which was expected to fail, and `TestEveryLapseOfACounterThatGrowsAndShrinksIsReportedOnce`.
`TestALoadEntersManyHoldsInTheOrderOfTheirEnds` counted the shared blocks of two large counters. Those now have none, so it also loads 25 small ones, and counts theirs.
