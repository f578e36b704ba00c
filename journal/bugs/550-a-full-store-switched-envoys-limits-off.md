# 550. A full store switched Envoy's limits off

**How it showed.** Visitors filled the store by making up values. From then on every request with a new value was admitted, however often it came.

**The cause.** A limit that had no room for its key failed the call, and Envoy by default admits such a request. Where usage is reported
afterwards, the look before the request needed no room and said OK, and the report was lost.

**The mend.** A limit that cannot count, for a reason that lasts, refuses. So the second look of [360](360-a-full-store-lifted-bans.md) is gone, and a
failed `TH.ALL` no longer charges its buckets one by one. A look at an untouched window or bucket that takes reports is followed by a
charge of more than the limit has, which changes nothing but needs room. Rules in shadow mode now report `uncounted`.

A fixed set of overflow counters was considered. Whoever filled the store would use those up as well, and a visitor would get a second limit when room came back.

**The test.** The story `envoy/testdata/full_store`, `envoy.TestAFullStoreLimitsANewVisitor`, and with real Envoy
`examples.TestVisitorsWhoFillTheStoreDoNotSwitchTheLimitsOff`.

**The cost.** In a full store new visitors get 429, also where Envoy is set to admit on failure. A ban that has no key has the status `UNKNOWN`, and
no time of reset. A look at an untouched limit takes one more trip, as a write. If the store fills between a look and its report, the report is still lost.

**The attack.** Somebody else took the mend out, and the test with real Envoy failed.
