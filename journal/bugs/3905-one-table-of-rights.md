# 3905. One table of rights, and the denials that left no line

**Found by** `test/rights`, which is new. It sends 146 forms of commands as six users, by eleven routes: alone, in a transaction, with an id, in three kinds of script, ready made on the native port, over HTTP, at the gate and as Envoy's call.
The table comes from the reference, and a second test fails if a command has no row. The front ends run in one process, over a state machine in memory.

**How it showed.** No route gave more than another. But a script's denial left no line in the audit log if the script was in a transaction, or came by the native port. And HTTP spelt a change of a plan `set`, where the others have `SET`.

**The cause.** Only RESP looked at replies, and only at their first value.

**The mend.** Both ports give a reply to `auth.AuditReply`, if its bytes hold the words of a denial. One that a script catches and does not return is still not logged.

**The cost** is one search of each reply, or of each pack of them. It is not measured.

At first a replica logged these for its edges too. An independent check then had a reader's script make up denials, which used up the lines of the edge's user. They are now left to the edge (`TestAScriptsDenialIsNotLaidToItsEdge`).

**Two more,** from an independent check of clients:

| how it showed | the cause | the test |
|---|---|---|
| Through an edge in front of an edge with groups, a spender's script had every plan. | The inner edge says format 7, so the outer took the list out. It now leaves that to an edge that tells of groups. | `session.TestAnEdgeWithGroupsIsSentACallsPlans` |
| One key that an edge's user lacked got 45 neighbours in its pipeline `NOPERM`. | The gate's own transaction was not sent again in parts, as it is for `OOM`. | `order.TestAKeyThatTheEdgesUserLacksFailsOnlyItsOwnCommand` |
