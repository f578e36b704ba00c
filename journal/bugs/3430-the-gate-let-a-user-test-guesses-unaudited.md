# 3430. The gate let a user test guesses with no audit line

**Found by** an independent check of the guards.

**How it showed.** With its own credential in one header and a guess at an admin's in the other, a reader got 403 for a wrong guess and 200 for a right one. No `login_failed` was logged.

**The cause.** `Callers` dropped every failure if any credential was good, and otherwise kept only the first.

**The mend.** Every wrong secret for a user who exists is audited in one place, before any handler. At first only the gate did so, and an independent check of that mend tested guesses at `/healthz`, where a right one showed in a metric. gRPC's health had the same hole.

**The test** is `server.TestEveryGuessAtASecretIsAudited`.

**The cost.** Where there is a user named `default`, and the proxy passes on its visitors' bearer tokens, each of those counts as a failed login. It is one: the gate would take the right token.
