# Holes that a review found

Each was reproduced at e883ede by the test that now guards it.

## A failed sync

The suspicion was that Linux marks pages clean when their write fails, so the next
process reads a group from the cache, syncs it to no effect, and acts on it. We taught the
in-memory disk that behaviour (`AbandonOnFailedSync`), and three of the log's existing
crash tests failed at once: after a later power cut the log was damaged in the middle.
That is a proof on the model; we did not make a real device fail.

Reading with `O_DIRECT`, or dropping the cache first, would also do, but neither is
portable and neither can be simulated. Writing the whole log again costs as much as the
history. Only the last group can be affected, since the log takes no write after a failure,
so `Replay` checks that group and writes it again.

With the same setting, the snapshot store's crash test failed too: a resumed snapshot
keeps chunks that it finds readable. Writing each recovered chunk again made it pass. The
store was being rewritten, so that mend was not made here, and the setting is off by default.

## Envoy's verdict

We read `src/service/ratelimit.go` of envoyproxy/ratelimit at 0060f4c. It turns a shadow
rule's status into OK first, and then counts quotas, so a quota in shadow mode is one with
room. We left it out of the count. The same went for a quota that is being refunded. That
version also groups quotas by their `backend_name` and `model_name_override` entries, which
changes verdicts, so we follow it. We do not send its `passedBackends`.

The review's third point was no defect: our `metadata` was already merged at every depth,
with the earlier descriptor winning, as there. A story now shows it three deep.

## Idempotency keys

The id was the user's first prefix, its name and the key. So of a gateway that serves two
tenants, the first could take the ids meant for the second.

| put the id | why not |
|---|---|
| under the key that is charged | The same `Idempotency-Key` on another key would no longer be an error. |
| behind a hash of the user's secret | A retry across a rotation would charge twice. |
| where only its user and admins may | An edge whose own user only spends could not pass it on. |

So ids are `@http:USER:KEY`, and another user may name one only if it may spend wherever
`USER` may. Two users with the same prefixes can still take each other's, as they can drain
each other's budgets. A key that was first sent to the older version is not recognised.

## Web pages and the gate

`http.CrossOriginProtection` lets every GET pass, and the gate charges for one. Refusing
`Sec-Fetch-Site: cross-site` would refuse everybody who follows a link to a site behind the
gate, since a proxy passes that header on. So the gate asks such a request for a header
that proxies add and pages cannot. nginx adds none by default: a configuration without
`Tallyhouse-Authorization` now needs `X-Forwarded-For` to serve browsers.

A rebound name makes the page same-origin, and then it can set any header, so `Host` is
checked as well. That is done only on loopback without users or TLS. Elsewhere a
credential or the certificate stops the page, or `--insecure` has said that anybody may.

## The rest

- YAML reads a `prefixes:` whose items are all commented out as null, and a slice cannot
  tell that from a field left out. It is now read as a node.
- `tallyhouse_envoy_checks_total` is filtered by who asks. Hiding only the detailed labels
  would still have shown a tenant's rules and traffic.
- The standard workloads keep their prefixes, since results are compared across versions.
  The smoke test got a workload of its own, and a user that can write nothing else.
