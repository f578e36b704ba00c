# 1381. Fields of Envoy's protocol were dropped

**How it showed.** A descriptor's limit of 2 in 86,400 seconds admitted 2 a second. A request whose `quota_mode` was `CHECK` was charged. A limit of 0 admitted every look (`hits_addend: 0`). `shadow_over_limit` was never set.

**The cause.** We read the fields that we knew, and told the decoder to discard the rest. Nothing failed when the protocol grew, though `unit_multiplier` was already in the bindings that we pinned.

**The mend.** [One table](../../docs/reference/envoy.md) gives each field's fate. A test walks the descriptors of the request and the response, and fails on a field without a row.

| | chosen | the other way |
|---|---|---|
| `unit_multiplier` | Honoured, in a descriptor and in a rule. The response has it only if the limit was given so. | To spell every `period: 5m` as 5 minutes would make an older Envoy write `w=60` in its headers. |
| `shadow_over_limit` | Written by its number, since go-control-plane 1.40.0, the latest release, lacks it. | |
| a request's `quota_mode` | Refused by name, as the protocol asks of a server without it. | `CHECK` is our look and `CONSUME` our `charge: always`, so it would be little work. But it is in neither the bindings nor Envoy 1.40.2, and we had a description of it and not its definition. |
| a field that we do not know | Served, logged once and counted, with an alert. | To refuse it fails the call, and Envoy then admits. One harmless new field would switch all limits off. |

A look at a window with a limit of 0 is now kept out of a `TH.ALL`. The store grants it, so the other limits of a refused request would have been charged.

**The rules.** Every field in the versions of envoyproxy/ratelimit's loader that we could read was already honoured, and any other is refused by name. Its newest version was not among them.

**The tests.** `envoy.TestTheReferenceSaysWhatBecomesOfEveryField`, `TestAQuotaModeIsRefusedByNameAndChargesNothing`, `TestWhatIsUnknownIsCountedAndLoggedOnce`, and the story `fields`.
