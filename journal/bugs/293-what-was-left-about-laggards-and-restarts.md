# What was left about laggards and restarts

Earlier entries left five things open. Each was read again against what the documents promise. None was measured again, except where a test is named.

**A round trip of over a second** ([16](../16-peer-transport.md)) is still open, and in the README's known issues. A dial gets a second, a link is closed after 1.2 s of silence, and a reading of a peer's clock [counts](331-slow-round-trips-stopped-every-command.md) only if it took under three seconds. `TestReplicasThatAreOverASecondApart` shows a write answered at a round trip of 0.8 s, and not at 1.2 s.

The other four break no promise.

**A much slower replica never catches up near the peak** ([44](../44-the-laggard-that-hovered.md)). It applies less than is written, so only slowing the others could help. That entry tried three brakes. They cost up to a third of the peak, and none brought it level. It answers nobody meanwhile, and costs the others no room. The page on sizing now says so.

**A replica that has a state replays the log, however long** ([130](../130-checks-that-can-be-run-again.md)). A peer keeps at most four checkpoints' worth, and never more than an eighth of `--max-disk`. Beyond that the replica fetches a state. So the replay is bounded, though not always the quicker way.

**An edge that stops fails the requests on their way** ([117](../117-operating-from-the-documents-alone.md)). RESP has no way to tell a client to stop sending, so whenever the connection closes, a request may be on the wire. The edge answers all that it has read (`TestShutdownAnswersWhatWasRead`). The runbook has the gateways moved first.

**A second restart of a fleet within ten minutes can be refused** ([79](../79-sessions-small-and-taken-back.md)). That takes 40,000 Go clients, beside a user who holds all the room that it may. A session must outlive every copy of its commands, and the room for sessions is bounded, so some number of restarts has to be refused. A refused command has not run. The page on limits gives the numbers.
