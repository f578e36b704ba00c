# Keys that a script does not declare

**Problem.** LiteLLM 1.117.1 deletes `prefix .. ':requests'` and `prefix .. ':tokens'` when a window begins, and declares only one of them.
We refused, and each instance fell back to counting alone: three admitted 15 under a limit of 5. Redis allows this outside cluster mode.

## Who learns the key

- **The runner,** as it does holds and ids. It costs no round trip, and could follow a key that changes. But a call carries rights only
  for the keys that it names, and names its database only through them. It would need the user's prefixes too, cut down at each hop
  to those of the edge's own user. A call with no keys passes for a read, so an edge sends it without a number, and two copies could
  both write. Not built.
- **The front end.** Chosen. The runner aborts, as it always has, and lists what it wants. That is the outcome of that number, so no
  copy writes. The front end declares the keys and sends a new command, which the same code checks, numbers, routes and commits.
  Rights, databases, tenants and exactly-once needed no new rule. The price is one more round trip, and that a key named after the
  microsecond is never caught up with.

The runner goes on after a missing key, with nil for that command's reply. So 256 keys take one more run, and not 256. The later keys are
guesses, and those that the user may not see are dropped, not refused. The skipped command does not run even on an empty key, since the draft
may hold that key for another call.

Format 7 learns nothing: the second call could go to a replica of 0.1, which would answer "malformed call" for one part of a transaction and run the rest.

## Order in a pipeline

By the time a script turns out to use a key, a later command on that key may have run. So it has to be known beforehand.

- **Every script waits for all, and all for it.** Simple, but a pipeline of ordinary limiter calls on n keys takes n round trips, or goes to one replica.
- **Remember which scripts have wanted keys.** Unsound: LiteLLM's wants one only when a window begins.
- **Read the source.** Chosen. `lua.KeepsToKeys` follows `KEYS` through variables, loops and named functions, and says no when in doubt.
  A wrong yes would cost an error and never an order, since such a call is given no learner.

Parsing is on the front end's loop, once for each script and user, within 128 KiB a second. Stepping off the loop for it would have
drained the pipeline at each new script. Beyond the budget a script is taken to roam for that call.

## What went wrong

- A pipeline of 2,000 scripts, each with a key of its own to learn, took 13 s through an edge. Whenever the batch was sent again, a
  new script had joined it and aborted it, so only the oldest got through. Those that have been tried now go again by themselves.
- A first test took a key from `TIME` to make learning fail, and passed through: that test's clock stands still. The fault suite
  uses too many keys for this, which does not depend on a clock.
- LiteLLM's limiter is compiled Rust in this version, and its `proxy` extra did not resolve. The test imports the real proxy with the part of the extra that it needs.
