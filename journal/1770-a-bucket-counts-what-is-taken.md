# 1770: A bucket counts what is taken

## The problem

[Entry 1741](1741-what-a-bucket-gets-back.md) left a busy bucket getting back 2% of its unused tokens, so that a customer could use a quarter of the limit.

## The idea

Think of a bucket's debt as a queue, which the refill serves from the front. A token that is still in the queue can be taken out, and the bucket is then
exactly as if it had never been drawn. A hold's place in the queue is at least the debt now, less all that others have taken since. So the bucket counts what is taken.

| option | |
|---|---|
| Count refunds, as 1741 proposed | The same bound, since the debt now is the debt then, plus takes, less refill and refunds. But it needs the refill, and so every rate in between, and each other way in which a debt falls. |
| **Count takes** | Chosen. One line counts, and the bound needs no time or rate. |
| Refund freely while the bucket stays half empty | No count, but wrong: long calls can hold many bursts between them, close for nothing, and have each refund taken again at once. |
| Squeeze 40 bits in beside the rounding | No more room, but none for limits over four billion, and a bucket that was made again passes for the old one once in a million. |
| Seven more bytes for every key | The simplest, and every user would pay for it. |

The old bound stays, and the larger one counts. The new one alone fails a slow bucket: of two holds that both close for nothing, the later first, the earlier would get nothing back.

Only a bucket on which a joint hold was *opened* counts, so format 7 and plain limiters are unchanged, and a raise in a full store takes no room.
The count has 56 bits because then it and the draw just fit in what a hold is already admitted for. A bucket of a million tokens that was made again
passes for the old one about once in 70 billion, and the harm is one call's unused tokens.

## Result

With 1741's calls on the real state machine, the share of the limit that is used is 95.8%. A second test replays 1,000 random histories of holds, raises, plain takes and closes as if each closed call
had taken only what it used, and the bucket is never fuller than that.

`check` now allows any refund between the old bound and the hold's place in the queue when it drew. So it would not notice the new bound missing, nor one that ignored others' refunds. Those two tests do.
