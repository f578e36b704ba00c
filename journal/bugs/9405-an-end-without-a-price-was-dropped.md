# An end whose price had been removed was dropped, uncounted

**Found by** an independent check of the clients and connectors.

**How it showed.** A model's price was taken out of the rules while ten calls streamed. All were free, the count of lost reports stayed 0, and no line had a path or an amount.

**Cause.** A descriptor with no rule has no step, so nothing said that it was a report.

**Mend.** It counts as an end if it has come by a part of the rules that has only ends, or if its request also ends the same call, as the example's release does. It is then counted, and logged with its account, call and hits.
The edge cannot charge it, since the price is what is missing. Keeping former prices was rejected: an edge that has restarted has none, so the count would be needed anyway, and a price may have been removed because it was wrong.

A whole domain that was removed dropped its ends too. There every later request would count as lost, since the domain limits nothing. So an edge that has seen the removal does use the last prices, with `IFOPEN`. One that has started since knows no such domain, and only warns.

**Cost.** The ends of a removed domain go to the store until the edge restarts.

**Tests.** `envoy.TestAnEndWhosePriceHasGoneIsCountedAndLogged` and `TestCallsThatAreOpenWhenTheirDomainIsRemovedArePaid`.
