# In Envoy's example, slow uploads outlasted their holds

**Found by** an independent check of the clients and connectors.

**How it showed.** A visitor trickled each request's body until its hold had lapsed, and opened more. 40,000 was spent of 10,000.

**Cause.** The example kept streams within the lease by the route's `timeout`. Envoy starts that only when the request is complete, and the hold begins with its headers.

**Mend.** `max_stream_duration`, which counts from the first byte, takes its place.

**Cost.** The upload now counts towards the 300 seconds.

**Test.** `examples.TestEnvoyEndsAnUploadThatWouldOutlastItsHold`.
