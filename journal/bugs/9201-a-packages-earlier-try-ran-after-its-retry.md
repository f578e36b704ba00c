# A package's earlier try ran after its retry

**Found by** an independent check of the clients, and those of suspected losses and of the proposed mends.

**How it showed.** With an edge cut off for 3 s, an old `set_account` lifted a later suspension, and a charge that had raised `Refused` was paid. A try that a proxy held for 35 s was charged twice. So was an admitted repeat of the caller's own id, after an outage of 30 s.

**Cause.** A try that had been given up had no end. The packages resent commands that have no id, and believed refusals, which leave no receipt.

**Mend.** Every try of a write has a window, and a refusal is believed only once the earlier windows are over ([9230](../9230-one-set-of-rules-for-the-packages.md)). A caller's id is in doubt from the start. Before format 11, the packages raise `Unavailable` where they cannot know.

**Cost.** A client's first write takes one more round trip. A `SET`, a `DEL` or a refusal after a lost reply waits for up to a try's time. An admitted charge with the caller's id is reported, and not charged, after an outage of over `keep` less 2 s. **One hole is left,** K74: if the caller repeats its id late in `keep`, and is admitted, the receipt can end before the outage does. The client cannot tell that from a first use, and to report every such charge would leave all first uses unbilled.

**Tests.** In `packages.TestEveryClient`: "a try that is held beyond its receipt is not charged again"; "an admitted repeat of the caller's id is not charged again"; "an earlier try undoes no later change"; "a charge that is refused is never charged"; "without windows all works, and the errors are true". Two older tests in each language, of repeats after 3 s, now run against a store that refuses windows, where that rule still applies.

**Why K74 has no mend in the packages.** Take two runs. In one, another gateway charged the id just under `keep` ago, and in the other nobody did. The client admits the charge in both, and reaches the store some seconds later. The receipt has gone by then, so the store answers everything about that id alike. To send the charge bills the first run twice, and to withhold it leaves the second unbilled.
Only a receipt that lasts for both spans can tell them apart, and that is the customer's `keep`, at twice the room. If the group itself is down, its receipts do not age, so this takes a gateway that alone is cut off. No mend was built.
