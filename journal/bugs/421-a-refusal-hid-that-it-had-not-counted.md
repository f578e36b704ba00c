# 421. A refusal hid that it had not counted

**How it showed.** The outside check (370) found four rounds of the fault suite failing: "of a gRPC call, 2 ran and 1 may have, but
the mark counts 0".

**The cause.** The mend of [360](360-a-full-store-lifted-bans.md). In a full store, a budget under `charge: always` that has no key
now refuses, where the call used to fail. That rule promises to count refused hits too, and the plain `OVER_LIMIT` hid that it had not.

**The mend.** A call has either an error or a verdict, and Envoy admits a request whose call fails. So the verdict stays, and carries
the charge's error in its dynamic metadata, under `uncounted`. The hits are still not counted, since there is no room: that is part of the
known issue about Envoy in a full store.

**The test.** The story `envoy/testdata/full_store`. The fault suite's clerk took every verdict for a charge. It now judges an
`uncounted` exactly as it judged the same error when that failed the call, and every other verdict as before.

**The attack.** Somebody else found the clerk as strict as before, and the failing seed passed. They pointed out that Envoy seems to
throw away the reply to a report of usage, so such a check now also has the outcome `error` in the metrics, as
`envoy.TestHitsThatWereNotCountedShowAsAnError` requires. A rule in shadow mode still says nothing in its reply.

**The cost.** One more field in such a reply.

**A second attack.** Somebody else ran the calls of [360](360-a-full-store-lifted-bans.md)'s attack, and saw `uncounted` beside both verdicts.
