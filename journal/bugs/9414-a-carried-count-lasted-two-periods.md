# A count that was carried into a sliding window lasted up to two periods

**Found by** an independent check of the clients and connectors.

**How it showed.** Under a period of 16 seconds, a user who came back late was kept out for 31.

**Cause.** The raise dated the old hits at the user's first call after the edit. The store has no way to backdate a charge.

**Mend.** A sliding window is raised only within one step of the edit. Later the look at the former key refuses in its place, for as long as the old count matters.

**Cost.** For a user who comes later than that, the old hits end when the old rule would have forgotten them, even if the new period is longer. That was so already for one who came after that time.

**Test.** `envoy.TestACountThatIsCarriedLateLastsNoLongerThanASlidingWindow`.
