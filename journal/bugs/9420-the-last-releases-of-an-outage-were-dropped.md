# The last releases of a long outage were dropped

**Found by** the new ledger of Envoy's example, with outages of 40 seconds.

**How it showed.** In one of two runs, one call was still open a minute after the end.

**Cause,** by reading, since that call was not traced. In an outage each request that fails brings a release, and an edge kept only the first 7,000 or so. Edges do not recover at the same moment. So one can grant a begin whose caller has gone, while the release comes to another that still fails, and has no room.

**Mend.** An edge also keeps the latest 4,096, and takes them in as room comes free. Sending them on to another edge was rejected, since that would double the calls of every outage.

One later run with such outages left no hold. Of its 6,149 served calls none was free or charged twice, and 6 were counted as `unknown`.

**Cost.** About 2 MiB.

**What is left.** Those in between are still dropped (K84). An edge cannot tell which of them have a hold, and its memory has a bound.

**Test.** `envoy.TestTheFirstAndTheLastReleasesOfAnOutageFreeTheirHolds`. The older test of the room for releases now fills it until they overflow, and not until one is refused.
