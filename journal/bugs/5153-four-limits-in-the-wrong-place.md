# 5153. Four limits in the wrong place

**A life ended early.** A commit that insisted could be 350 ms late, even if its lives could not be moved. From format 10 it has the 30 ms of any other, and its replica's round trip if the batch was found late. Otherwise it runs again, and in the end gets `TRYAGAIN`.
A refusal by the proposer alone would have needed no format, but cannot see a batch that is delayed on its way. Test: `TestALateCommitFailsRatherThanCutALifeThoughItsScriptInsists`.

**A sliding window refused what fitted.** A hold's record has no room for all raises of very many checks, and merged some. A hold with a sliding window may now have 16 checks, for which `TestAHoldIsRefusedUnlessAllItsRaisesFit` shows room with any keys.
To refuse only the shapes that do not fit would have taken more of them, but the limit would then depend on the lengths of a customer's keys. The merging stays, for logs of 0.3.

**A webhook topped up twice.** An id lasted an hour over HTTP, and a day in the guides, and providers repeat for three days. What needs an admin now gets seven days over HTTP, and so does the Go client's `TopUp`; both fall back to a lower `--max-id-life`.
Spending keeps its hour, since every request may have an id. `TH.ONCE` has no default, and a time that its caller names is honoured. Test: `TestATopUpsIDLivesAsLongAsItMay`.

**A script could not read 400 fields of 600.** A collection of one page was indexed and counted whole by each command, at about 2,800 steps. A call now does both once, and later commands count what they use, as with pages. Test: `TestAScriptReadsManyEntriesOfACollectionOfAnySize`.
It first passed without the mend, since a machine on the heap gives pages to collections of 768 bytes.
