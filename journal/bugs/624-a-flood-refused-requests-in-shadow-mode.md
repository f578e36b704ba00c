# 624. A flood refused requests in shadow mode

**How it showed.** All of an edge's rules were in `shadow_mode`, as in a trial. In a flood its calls got `OVER_LIMIT`, so real visitors got 429.

**The cause.** Since [551](551-a-call-that-was-shed-let-its-request-in.md), a call without room is refused before its request is read, and so before its rules are known.

**The mend.** If the edge has limits and all are in shadow mode, such a call gets `OK` and `uncounted`. So does one that is too large.

**The test.** `envoy.TestAFloodRefusesNobodyWhileAllRulesAreInShadowMode`, which has a planted bug.

**The cost.** In such a trial, a flood also gets past a limit that Envoy itself sends with a descriptor. Beside rules that are enforced an unread call is still refused, whatever it names: to read it is what there is no room for.

**Still open.** That last cost is a known issue. `envoy.TestAFloodRefusesNobodyWhoseOwnRulesCannotRefuse` is expected to fail.
