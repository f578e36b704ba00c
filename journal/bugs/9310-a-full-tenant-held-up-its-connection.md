# A full tenant held up its connection

**Who found it.** An independent check of the request path.

**How it showed.** A gateway served two tenants on one connection to an edge. The full one sent `TH.ONCE .. TH.DEBIT`, which gets `OOM`, in turn with plain debits of the same budget, 2,000 of each a second. 7,596 of the 12,000 plain ones got `TRYAGAIN`, and so did 330 of the other tenant's 600.

**The cause.** A refusal counts only in its turn, since a predecessor may make the record that the command needs. So each `OOM` broke the chain behind it, and the key advanced one pair in two round trips. Meanwhile no follower was sent on *any* key, and the first that waited kept the connection's whole queue waiting.

**The options.**

| option | why not, or why |
|---|---|
| Turn the gate wary after an `OOM` | The other tenant runs, but the key is as slow, and a row of commands that are all refused gets slower. |
| Park the waiting commands in their line | They would hold an edge's memory and pass its credit, and replies come in order, so the other tenant would still wait a second. |
| Let every early `OOM` stand | An end that is pipelined behind its begin would get `OOM` as the share fills, against P198. |
| **Let it stand if the command's id is new to the line** | No predecessor can spare it the room for that id. |

**The mend** (`session/noroom.go`). Such a command becomes *void*: its followers name its predecessors, and all go again in one round. Trouble is counted for each key, so it keeps back no follower on another. And where a key is slow all the same, a command that has waited long for it is refused, so that the rest go on.

My first rule for "long" was a quarter of the deadline. The queue behind it then stood at 250 ms, the user counted as overloaded, and the other key was refused after all. So with 256 commands behind it, a command now gets eight round trips.

**Elsewhere.** An `OOM` that did not stand was still kept as the last refusal, and given if time ran out. That is now `TRYAGAIN`.

**The result.** None of either tenant's debits is refused, and the other's median wait goes from 4 to 9 ms.

**The cost.** A pipelined command on an account, with an id, hashes that id once at the edge. A void command's `OOM` takes no notice of a `DEL` that is just ahead of it on its key.

**What is left** (K81). Refused commands without an id still take their turns.

**Tests.** `session/noroom_test.go`, and `TestOrderAndAnswersHoldWhenRefusedIDsAreVoid`, which gives each copy any fate. `spec/packs.pml` has void commands too, and holds.
