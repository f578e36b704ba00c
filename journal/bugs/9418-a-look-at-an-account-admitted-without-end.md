# Behind Envoy, a look at an account admitted without end

**Found by** an independent check of the clients and connectors.

**How it showed.** With a `charge` of no hits before each request and an `end` after it, a customer who had 1,000 was served 20 calls of 600. The reference says that no hits only look, and are refused by an empty budget.

**Cause.** The store does not judge an amount of 0. The edge knew that for budgets, and not for accounts.

**Mend.** If a `charge` or a `begin` has no hits, and its rule has a meter or a price, the edge first reads each level. It refuses the request unless one hit would fit.
To hold one hit would have been simpler for a `begin`, but a `charge` would have had to pay for it.

**Cost.** Such a request takes two trips. Its refusal names no wait, and is not among the customer's `refusals`.

**Test.** `envoy.TestAStepWithNoHitsIsRefusedOnceNothingIsLeft`.
