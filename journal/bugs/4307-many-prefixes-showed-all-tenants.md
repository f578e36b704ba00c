# 4307. Many prefixes showed all tenants

**Who found it.** It [was known](3715-two-bugs-of-the-mends-of-groups.md).

**How it showed.** A user with over about 1 KiB of prefixes was sent the whole list of `--together`.

**The cause.** A screened list carries the user's own prefixes, and was held to the 2 KiB of a stored one. If it did not fit, nothing was hidden.

**The mend.** A screened list has no such limit. It is never stored, and a client of 0.2 gets it without the user's prefixes.

**What stays.** Replicas still [wait for format 9](3704-a-hello-named-other-tenants.md). Until then another group may run 0.2 and tell the whole list, and a client of 0.2 refuses groups whose lists differ. To hide it sooner would break P72.

**The tests.** `slot.TestAUserWithManyPrefixesIsShownNoOthers`, and `native.TestATenantIsToldNoOtherTenantsPrefixInFormat8` for what stays.

**The cost.** Such a user's hello is as long as its prefixes.
