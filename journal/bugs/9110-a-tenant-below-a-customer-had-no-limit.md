# A tenant below a customer had no limit on its room

**Found by** an independent check of the guards.

**How it showed.** A tenant had the prefix `shop/lab/` and a share of 64 KiB. Its spender made 128,000 levels and filled the store, and another customer's calls got `OOM`. The tenant's metrics showed nothing.

**The cause.** Rights went by an account's whole path, but room and counts by its customer, `shop/`, which was nobody's.

**The mend.** The ledger, the admission and the counts go by the path too. No two tenants' prefixes overlap, so a path has one tenant at most. The levels above the prefix stay in the common room, and there are at most two that the tenant can make. To refuse such a prefix would have broken files that use it for keys.

Tenants are each process's own configuration, so this needs no format.

**What it costs.** Where there are tenants, a command's path is copied once or twice more.

**The test** is `quota.TestATenantBelowACustomerHasOnlyItsShare`. `TestAccountsAnswerAlikeWhateverIsSweptOrLoaded` required such a tenant to count for nothing. It still requires its count to be the same after a load.
