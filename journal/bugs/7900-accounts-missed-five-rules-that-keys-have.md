# 7900. Accounts missed five rules that keys have

**Found by** reading each place that asks for `TH.ONCE`, a long value or a plan, and asking what an account's command does there. The machine itself showed nothing. All five were in front of it.

| how it showed | the cause | the mend |
|---|---|---|
| A new edge or Go client sent a `TH.END` that had come before its first pong. After a freeze that is dated too late, and could be charged again once its receipt had ended. | The check stood behind a short cut for commands that cannot reserve. `TH.ONCE` counts as one that can. | It goes by the mark for an id. |
| Eight connections each sent 6,000 `TH.ACCOUNT GET`s with replies of 4.6 KB, and read them four seconds later. Three of the four that were read had been cut off, with a charge unanswered. | Only what may reach a runner was expected to have a long reply. | Such a read is repeated or waits for room, as that of a long string does. All four got every reply. |
| `TH.END` got `ERR there is no tier`, for which Envoy's sender and the Go client give the usage up. | A tier's `members` can reach a group before the tier that it names: after an `UNKNOWN`, or in a repair, which goes by the alphabet. | It is `TRYAGAIN`. |
| The admin of `acme/lab/` could not purge that, and got `UNKNOWN`. | A removal named only the customer as its path. | It names the record's path. |
| In format 10, a Go client got `ERR malformed command` from an edge of 0.3. If it had new edges too, the other copy of a hedged charge could still run. | Any `ERR` counted as an outcome, and this one was reworded only below format 10. | It is a refusal: another edge is asked, and a copy that is out is withdrawn. |

**Two wrong turns.** Copying tiers in the order in which they name each other fails for a cycle, and leaves the window open to other edges.
And the new `TRYAGAIN` was first treated as a held-up try is. But a session may send such a command again under a new number, and this one could then have run behind its followers. It counts as an outcome.

**The tests** are `session.TestATryOnAnAccountFromBeforeTheTimeWasKnownIsNotSent`, `TestAnEdgeThatKnowsNoAccountsDecidesNothing`, `resp.TestReportsOfAccountsComeInOrderWithinAnyBudget`, `route.TestAnEndThatNeedsATierWhichItsGroupHasMissedCanBeSentAgain` and `auth.TestTheAdminOfOneLevelMayPurgeThatAndNoOther`.
