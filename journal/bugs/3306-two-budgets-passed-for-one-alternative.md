# 3306. Two budgets in quota mode passed for one

**Found by** an independent check of the front ends.

**How it showed.** An account had a seat and a pool as alternatives. With the seat used up, every request got 429, and the pool paid for each. And a descriptor that brought its own limit refused a request though another alternative had room.

**The causes.** An alternative was named by its budget's key, which has neither the sources nor the entry that names the plan. A descriptor's own limit never looked at the rules, where envoyproxy/ratelimit keeps their `quota_mode`.

**The mend.** `target` names what a limit charges, with every source and plan. An own limit takes `quota_mode` from the rule that it replaces.

The same check saw that `shorten` wrote into the key that it was given. For an account of over about 500 bytes, a named source behind an unnamed one got a key that depended on that. It now copies.

**The tests** are the last two calls of `testdata/quota_mode`, and `rules.TestASourcesKeyDoesNotDependOnTheSourcesBeforeIt`.

**The cost.** A descriptor with its own limit is matched like any other. Such a long account's later counters change their names.
