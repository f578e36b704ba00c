# 3909. A prefix inside a domain refused a tenant for good

**Found by** an independent check of clients, with the example's rules and `--together shop:account=acme`.

**The cause.** As soon as one limit was all or nothing, all of a request's limits went into one `TH.ALL`, which then spanned two slots.

**The mend.** After `CROSSSLOT`, the limits that count every hit are charged apart. The others follow together, if none of the first has refused. A look at a budget already went first in that way.

**What is left.** Two all-or-nothing limits on either side of the prefix are still refused. To charge them in turn could charge a refused request, and a spender cannot refund a budget. To rename their keys would strand balances.

**The test** is `envoy.TestOnlyLimitsThatAreAllOrNothingNeedOneSlot`. **The cost** is a refused command and a second round for such requests, which is not measured.

## Three leads

| lead | what a try showed |
|---|---|
| `TH.PURGE PLANS` by an admin of one prefix gets `UNKNOWN`. | It did, and was audited as begun. It now gets `NOPERM`, and has a row in `test/rights`. |
| A refund of 0 under a plan that is not set fails Envoy's call. | It does not (`TestARefundOfNothingUnderAPlanThatIsNotSetFailsNoCall`). |
| `/healthz` needs the loop, so long work could fail a liveness probe. | A lone replica opened a million holds, ran an endless script, restarted, and deleted their key. No probe took over 30 ms, and the shipped one allows a minute. |
