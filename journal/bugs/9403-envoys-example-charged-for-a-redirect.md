# Envoy's example charged the estimate for a redirect

**Found by** an independent check that played a new user who bills an API.

**How it showed.** A 307, which frameworks send for a trailing slash with no handler running, cost 2,000.

**Cause.** The example's script waived the estimate only from the status 400 on.

**Mend.** It waives from 300, and for `OPTIONS`, unless the service names a cost.
A stream that has its 200 and then breaks still pays the estimate, since the script cannot tell that from a caller who hung up.

**Cost.** A service whose redirect is paid work must name its cost.

**Test.** `examples.TestEnvoyChargesNothingForARedirectOrForOptions`.
