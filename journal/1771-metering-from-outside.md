# 1771: Metering from outside

A gateway written from the guide kept its own ledger, over RESP, HTTP and the Go client, with the role `spend`. It was exact under kills, pauses, wiped disks,
groups, a full store and a restore with 45,000 holds open. So were tries that lay for 42 seconds in a paused edge or replica.

## What was wrong

**The guide called a retry safe that was not.** A proxy held a close for 35 seconds, as TCP does in a partition. The gateway sent it again through another edge after two, as told,
and the call was charged twice. Any id has this limit, but its life is the caller's choice, and here the guide chose 30 seconds.

| option | |
|---|---|
| A receipt of 20 minutes by default | 18 GB at 100,000 calls a second, also for Go clients, which date their own tries and were not charged twice. |
| Refuse a close that finds no hold | It ends this case, but a call that outlasts its hold by 30 seconds would be free. |
| **The guide's close has a `KEEP`, and says when it can go** | Chosen. P116 and P117 now speak of when a try arrives, and not of when it is sent. |

After `restore --rewind`, open holds give nothing back to their windows, whose ends have moved. Money and usage were exact. The reference now says so.

## The four changes to the simulator's trial

Each was undone by itself, to see whether it had hidden a bug ([entry 1740](1740-one-hold-for-a-whole-request.md)). None had.

| change | without it |
|---|---|
| Eight times the bounds | The usual ones refuse the command as too large, as they should. With four times, 200 seeds pass. |
| Few holds lapse | With every second call lapsing, 2,500 seeds pass. |
| A faster merge | At the old commit and pace, seed 209 passes if it gets one more second, so its merge was slow and not stuck. At the old pace 400 seeds of today's trial pass. |
| Slow clocks are allowed for | Of 2,000 seeds only 1634 fails, where a bare majority restarts with a clock that is hours slow: a stated assumption. The allowance applies to 116 of those seeds, in which the judge then checks no times. |
