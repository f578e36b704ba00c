# 5203. Refunds, waits and refusals through Envoy and the gate

**A refund became lasting credit.** It was a top-up of a budget's last counter: after 600 and a refund of 500 the books billed 600, and the next period had 1,500. A true refund would have to know what paid, and when. A call has no id, the books keep one figure for all sources without a plan, and invoices rely on a period's figures only rising. So a budget with a plan or several sources refuses it. The call does not fail, since a visitor's value can pick the rule.

**The wait was too early.** A forced check told how long it would have had to wait, and was then charged. A caller at a bucket of 2 in 20 s was told 10 s, again and again. The edge can work out a bucket's true wait, but not a sliding window's, so format 10 computes it after the charge. The random test of rates had left forced checks out of "coming back when told". The gate and the JSON API force nothing, and did not have the fault.

**A 429 said that 600 remain.** Headers passed over budgets. Envoy also makes its own, from the status with least left among those that have a limit, so those statuses now lose their limits when a budget refuses.

**Refusals counted for no tenant.** A look is a read, and reads leave no trace. A new flag would have needed a format. A debit of the largest amount could be granted by a plan that renews just then. So the edge asks for one hit in a `TH.ALL` beside a probe that always fails. A refusal now costs a second trip, as a write, and that was not timed. In a full store the probe beside a budget has no room, and the request counts as failed.

**The gate.** To hash every header would cut prepaid budgets off from their top-ups, and tenants from their prefixes. So it hashes a rate limit's header whose name suggests a secret, and any value that does not fit. Draft 12 of the `RateLimit` field renamed `r` and `t`. Every client must ignore parameters that it does not know, so the gate sends both.
