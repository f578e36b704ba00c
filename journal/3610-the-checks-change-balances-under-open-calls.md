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
