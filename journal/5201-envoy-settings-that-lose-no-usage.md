# 5201. Envoy's settings that lose no usage

Three ways to be served for nothing lay in the settings that we ship, and all were shown with Envoy 1.40.

**A cost above a billion.** Envoy drops a descriptor whose `hits_addend` is above 10⁹. A cost in billionths of a unit gets there at once.

| option | |
|---|---|
| Split the cost over several descriptors in Envoy. | Each adds only a billion, so the cliff moves. |
| The request's own `hits_addend`. | It has 32 bits, and goes for all descriptors. |
| A rule's field that names an entry, like `plan_from`. | The rule must then be a level deeper, and the look needs a dummy entry. Rules and settings would have to change together. |
| **An entry with the key `hits_addend`, which picks no rule.** | Built. Envoy passes any text, and the rules stay as they are. A value that is no number is counted as lost. |

**A caller who hangs up.** Envoy resets the request to the service, so nobody ever tells it the cost. No setting can charge the real one. A default on the report's action would also charge refused requests and the service's own 503s. So a filter behind the rate limit notes a flat cost as a request is admitted, and any response replaces it, with 0 if it has no cost.

**An outage in Kubernetes.** No edge is ready, so the headless service listed none, and 17 of 20 reports went nowhere. It now lists them all.

That alone would send a share of all requests to an edge that is cut off. So the example got a gRPC health check, with a panic threshold of 1%, under which Envoy uses all edges when none is healthy. *The wrong guess* was that this serves reports too. The round of faults failed twice of two, with 195 reports unpaid and 4 counted in the run whose log was kept. It stops an edge in an outage, and our reading is that the dead edge was still healthy for Envoy while the live one was not, so that every retry went to the dead one. Reports now have a filter and a cluster of their own, with no health check, and that round passes as it is.

No Kubernetes was run. One test reads the manifest, and the others run the example's settings.
