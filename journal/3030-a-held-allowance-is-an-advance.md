# 3030. A held allowance is an advance

## The problem

In format 8 a hold took the allowance's share from the counter, so a balance meant two things. Every command that read, replaced or ended a counter had to allow for that, and only `SET` tried.
That lost money ([3002](bugs/3002-a-top-up-made-a-debt-of-a-hold.md)), made money, granted an allowance twice and refused what fitted. The guard in `SET` stopped whole clusters.

## The options

1. **A rule for each command.** Built for the drafts, where it needs no format. It cannot mend a script's `GET` and `SET`, nor an expiry.
2. **A set of holds in the books,** with a generation, as a counter has. This was the first plan, and was dropped on paper. The books' record is saved and compared byte for byte, and a tree's root differs between replicas.
   It would have needed a second copy of all that generations need, and a purge of the books would have freed what was held.
3. **Nothing stored but the hold's own record.** Chosen. Each budget's draw has a fourth number, its advance. A tree for each key is derived from those records in the one function
   through which each of them comes and goes. There is no generation, since nothing drops an advance but a change of its record.

## What follows

- A key's room is its positive balance, and what advances leave of its allowance and overdraft.
- While calls hold all of an allowance, the balance pays for others. In format 8 the allowance paid first, which was safe only because the hold also blocked the balance. Now a `TH.DEBIT` could take that, and the close would leave a debt.
  No debt is made while any allowance is left, held or not.
- A `SPEND` that sees a lapse gives the key its time, so that no command with an older stamp finds the hold open again.
- A record says in which format it was opened, and keeps those rules until its close. So `borrowed` and the guard in `SET` stay, in `format8_money.go`, though no newer hold sets the bit.
  A counter that has had holds without a break since format 8 keeps the bit until it has none.

## The checks

`TestMoneyAddsUp` keeps a customer's ledger from replies alone. `TestAHoldOfAllowanceChangesNoReplyAboutTheBalance` runs each history with and without a covered hold. Both failed on their first history before the change.
`lab/check` now keeps advances in an entry of their own, and applies the store's old rule only to commands that may have run in format 8.

It found one mistake in the new code: a `DEL` in the hold's own transaction dropped the advance. `TestEstimatesAreUpperBounds` found that a close of nothing left a record for a missing key.
An independent check found that a close charged a new period's allowance for what an expired balance had paid.

## The cost

An open hold's record has 3 bytes more, and 8 for each budget, unless its receipt's room covers that. A hold on an allowance no longer makes a counter. A key of over 15 bytes is hashed with SHA-256 while any advance is open.
The map of trees is on the heap, and has no checksum. A draw on both a balance and an allowance has two nodes, of which a tenant's share counts one.
