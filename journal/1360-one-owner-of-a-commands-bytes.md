# 1360. One owner of a command's bytes

**How it showed.** A tenant was at its share, a gateway retried a `TH.ALL`, and a replica paused for 1.3 s. An earlier command of that
connection ran again (16 increments left 24), or the process panicked.

**The cause.** A slot of the RESP pipeline had one buffer, which held the reply, or before that the command, *if* the pipeline foresaw that it might
have to send it again. It judged that by `MayNeedRunner`. Later, repeats in a full store were also sent to the runner, and nobody told the pipeline.
When the runner refused one, the pipeline started again from its slots, and sent whatever an earlier command had left in that buffer.

| option | |
|---|---|
| Add `MayBeOvertaken` to the condition | Stops this case. Two packages must still agree on a prediction, and the next change to either brings it back. |
| Always copy into the slot's buffer | Right, but one field still has two meanings, and a deep pipeline touches one more cold cache line for each command. Not measured. |
| Start again from the gate's tickets | A ticket is recycled as soon as it is sent, for the cache's sake, and may hold a sum of several commands. |
| **Always copy, into one queue of bytes** | Chosen. One sequential copy of some tens of bytes, and no allocation in a steady state. |

**The mend.** Type `slots` owns the bytes. The only way to make an unanswered slot is `pushCommand`, which copies. The only way to read one is
`command(tag)`, which refuses an answered tag. The reply has a field of its own. Whether to repeat a refusal no longer depends on what was kept, so
a lone `TH.RESERVE` is now repeated once, as a `TH.ALL` is.

**The other paths** were read, and needed no change. `Source.Submit` always copies. An edge and the Go client resend only `pending.body`, which
`newCommand` always fills, and reach it through a `ref` that notices reuse. A replica resends from the batch that it proposed, and its runner and lookups
copy what they are given. HTTP, Envoy and the native server send no command twice.

**The tests.** `submittest.Busy` refuses one command as a full runner does, and lists what ran. Each front end has a test over it.
