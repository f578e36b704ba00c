# Three small faults of removed rules and shadow rules

**Found by** an independent check of the mends of [removed rules](10706-a-removed-rule-forgot-its-count-again.md) and of [shadow rules](10606-a-shadow-rule-raised-events-of-refusals.md).

| how it showed | cause | mend | test in `envoy` |
|---|---|---|---|
| A visitor whose key is over 512 bytes got the wider rule's whole limit when its own was removed. | The old rules were asked about a short form of the descriptor, which lacks long values. | Once a domain has lost a rule, a long match keeps its whole descriptor until its former keys are found. | `TestTheCountOfALongNameOutlastsTheRemovalOfItsOwnRule` |
| A visitor who had kept trying under a ban stayed refused when that was removed. | A window counts refused hits too, and they were carried. | A removed rule whose limit was 0 carries nothing, unless it was in shadow mode. | `TestHitsThatABanRefusedDoNotOutlastIt` |
| A bucket in shadow mode did not count `shadow_over` for hits beyond 100 years of its rate. | Even the charge that should always have room was refused, so the look found the bucket full. | That refusal counts as over too. | `TestABucketInShadowModeTellsOfHitsThatNoBucketCouldHold` |

**Cost.** A shadow rule reads one more reply. A rule that was edited into a ban and then removed also forgets the hits from before the ban, since one count has both.
