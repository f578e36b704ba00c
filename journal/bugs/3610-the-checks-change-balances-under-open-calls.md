# 3610. The checks change balances under open calls

The worst bugs of money ([3001](3001-a-set-between-two-holds-stopped-every-replica.md) to 3005) were missed because no judged load sent a `SET`, a `DEL`, an expiry or a string's command to a key with an open hold under a plan.

- **`lab/check`** now knows `GETSET`, `GETEX`, `INCRBYFLOAT` and `INCREX` on whole numbers. `TestModelAcceptsBalancesThatEndOrAreRewrittenUnderHolds` sends them to the store.
- **The simulator** has a trial of its own, so that no older seed changes: `TestBalancesThatAreSetAndEndedUnderOpenCalls`. A third of its clusters are in format 8.
- **The check from outside** has the trial `top-up-in-a-call`, which adds up the balance and the allowance by itself.

## Checks that had been loosened

- The feed's judge took any `left` up to `available` for a refused `SPEND` on several keys. Each such event is now a look at the first key, which the search must place. Format 8 keeps the range.
- The check from outside let a close count twice in its limits after 30 seconds. It now does so only in a cluster that began before format 9.
- The test of daily periods has every day up to 2100 again. Its zones run side by side.
- `lab/check` keeps format 8's rule that a `SET` can drop holds, since that format must go on doing just that. `TestASetThatDropsAHoldPassesOnlyInFormat8` shows that it excuses nothing later.
- `lab/check` still takes a range for a bucket's refund, since it knows times only as spans. The trial `refund-to-a-busy-bucket` of the check from outside now holds the exact rule under faults: a look and a close in one transaction need no clock.
- **Not restored:** the search on calls that share a team's and an organisation's keys, and on a lost backlog of holds. A small run of the first was decided in 3 s once, and not in 90 s the next time. `TestDeepPipelinesOfSharedSpendsStayExactWhenAnAddressDies` has both, under the exact audit alone.

## A full store

`TestAFullStoreIsEmptiedOfAnyHistory` runs random histories in a store with no margin for growth. It then closes, purges and deletes through the admission, and requires that nothing is refused and no record is left.

With format 8's holds planted in format 9, the simulator's trial and the test of `lab/check` fail at their first seeds. The test of a full store fails at its first if a close needs the margin for growth.
