# 310. An early edge was misread

**How it showed.** An edge of the build before format 6 connected to new replicas without complaint, and then got "malformed command" for `TH.ONCE` and for scripts. A new edge did the same with old replicas. Some commands were worse off: an id of a certain length, with a `0` in a certain place, was taken for valid, less its first bytes. Such ids could merge, or miss their record in a restored backup.

**The cause.** `TH.ONCE` and calls had gained an arrival, and the native protocol had kept its version. A Go client is part of somebody else's program, so it is easily left behind in an upgrade.

**The mend.** The version is 2, and a client needs that of its server. A server still takes a client of version 1, but refuses its `TH.ONCE`s and calls with an error that says why.

**The test.** `native.TestNoCommandOfAnEarlyClientIsMisread`.

**The cost.** An early Go client or edge cannot use ids, scripts, `WATCH` or the commands on other values until it is upgraded.
