# An up_to budget that had room was blamed for a refusal

**Found by** an independent check of the clients and connectors.

**How it showed.** A limit on tokens refused a request for 4 seconds. A budget with 4 of the 6 that were asked for got `OVER_LIMIT` too, and the headers said to wait three weeks.

**Cause.** In a request that is refused anyway, the budget is only looked at. That look asked for all the hits, though the rule admits while anything is left.

**Mend.** Under `up_to` it asks for one.

**Cost.** None.

**Test.** `envoy.TestABudgetThatTakesWhatThereIsIsNotBlamedForAnothersRefusal`.
