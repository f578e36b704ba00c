# 1421: What a backup carries, and where it goes

## The format of a restored cluster

A restore kept the backup's format. Whoever restored a backup of 0.1 with 0.2 got a cluster with all the faults that format 8 mends, until they thought of activating it.

| option | |
|---|---|
| Keep the format, and warn | The default stays wrong. |
| Always the newest | A restore in the middle of an upgrade would end the chance to roll back, with no way to avoid that. |
| Restore in 7, and have the replicas activate by themselves | It needs a new mark in the folder, and a rule for who proposes. |
| **The newest, unless `--keep-format`** | It is what `init` does. The way back after an activation is a restore by the *old* binary, which knows only 7, so that is untouched. |

The price is that a format must accept the saved state of an older one with no work at the barrier. Restores from formats 1 to 6 already asked that.
The format is part of what names the new cluster, so folders that were restored in both ways refuse each other.

## The lag

After a jump of the clocks the cluster's time lags, and a restored cluster goes by the clocks. With a lag of two hours, a key with an hour to live was gone.

| option | |
|---|---|
| The replica writes it in the backup's header | A replica knows only its own clock, since peers tell it what they believe and not what their clocks show. One clock that is a day fast would freeze every bucket for a day. And 0.1 would call a longer header damaged, and not name the format. |
| A record after the last | A stream that is cut just there would pass for whole, and a restore would need a second pass. |
| Let no time pass during the stop | Replicas are restored at different moments, and would get different states. |
| **The tool asks all replicas, and puts the majority's lag before the backup** | The replica's stream is unchanged, and there is a preamble only when there is a lag of 100 ms or more. |

A backup of format 7 must stay readable by 0.1, so there the tool prints the `--rewind` to give. A salvaged folder has only one machine's clock, and records nothing.

## Pipes

`backup` wrote a temporary file and renamed it over its destination, so it replaced a named pipe, and reported success to a reader that got nothing. It also first touched
the destination after the merge, and took each failure for a replica's, so a missing folder cost five merges.

Spooling to a temporary file would keep the retries, but people use a pipe because they have no room for the file. So it streams, and tries another replica only while nothing has gone out.
A stream that breaks off lacks its last record, which every reader requires.
