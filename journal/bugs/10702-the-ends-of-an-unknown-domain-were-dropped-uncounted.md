# The ends of a domain that an edge had never known were dropped, uncounted

**Found by** [the mend of removed prices](9405-an-end-without-a-price-was-dropped.md), which left it open as K201.

**How it showed.** An edge that started after a domain of accounts had been removed admitted its ends with one warning, and no loss was counted. By reading, so did an edge that had not yet loaded a new domain, one whose domain had become rate limits, and any edge that shed such an end in a flood.

**Cause.** Only a rule said that a descriptor is a report.

**Mend.** A descriptor that no rule takes, and that has both a `level` and a `call`, is an account's. Its request is counted as `no_rule`, and logged with account, call and hits. It is not charged, like an end whose price has gone, since the price is what is missing.

| option | why not |
|---|---|
| Count only calls that are open | No read tells that. An end with `IFOPEN` does, but a begin looks the same, so a second filter with a mistyped domain would end every call for nothing. |
| Keep the last rules in `--reports-dir` | A new pod has none, so the count is needed anyway. |

**Cost.** The earlier mend avoided this, since every request that Envoy sends to such a domain now counts, until its filters are removed. But each of those is served for nothing, and an alert about that is true. Rate limits whose descriptors have both of those keys, and no rule, count too.

**Test.** `envoy.TestAnEndInADomainThatAnEdgeHasNeverKnownIsCountedAndLogged`.
