# A full share could not suspend a key, or refuse it

**Found by** an independent check of accounts, and one that followed up its leads.

**How it showed.** A leaked key filled its tenant's share with levels. `TH.ACCOUNT SET acme/leaked suspended yes` got `OOM`, and the key went on spending. And a suspended key, or a customer without money, got `OOM` for a call, which a gateway that fails open would serve.

**The causes.** A level counts for more once it is set, and that was asked for as a new record. A request was asked for the room of its call before anybody knew that it would be refused.

**The mends.**

- The first `SET` of a level that is in use takes from the margin for small growth.
- In format 11, a proposer that finds a request lacking room also judges it on its own state. If the refusal will last over five seconds, the request counts as paid for. It is still decided by every replica, in order. In a share it bears the condition that it is paid for, so if it could be granted by then it gets `TRYAGAIN` and makes nothing. The common room has no conditions, so there it takes from the margin for renewals.

The first version of that judged a customer that a split had given away, which some replicas had freed and others not. The condition then differed between them. `agreement.TestReplicasAgreeOnAccounts` caught it.

**What is left.** A refusal that may end within five seconds, as for a rate or for holds, is still `OOM`, which is K72. Such requests would often be granted by the time they run, and would use up the margin.

**What it costs.** Near the end of its room, a replica judges a new request twice.

**The test** is `quota.TestAFullStoreOrShareServesTheAccountsThatItHas`.
