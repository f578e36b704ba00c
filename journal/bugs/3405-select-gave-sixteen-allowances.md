# 3405. SELECT gave sixteen allowances

**Who found it.** An independent check of the guards.

**How it showed.** A spender drew one key's allowance in each of the sixteen databases. The invoice, which reads database 0, showed one.

**The cause.** Each database has its own books, while leave for a plan held in all of them.

**The mend.** The leave holds in database 0, unless `plan_databases` names others. One set of books for all databases would have changed stored data and a documented meaning.
Binding a plan to the database in which it was set has no answer for the plans that exist. Only the operator knows which books are invoiced, so the field takes that word.

**The tests.** `resp.TestASpenderHasOneAllowanceWhateverItSelects` and `auth.TestASpenderHasItsPlansOnlyInTheDatabasesThatAreListedForIt`.

**The cost.** A spender that uses plans outside database 0 gets `NOPERM`, which names the field, until it has that.
