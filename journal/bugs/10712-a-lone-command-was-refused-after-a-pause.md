# A fresh command was refused after a pause, if its connection had ever pipelined

**Found by** an independent check of [the mend of deadlines in a pause](10703-a-command-ran-late-behind-newer-bytes.md).

**How it showed.** 20 connections had sent pipelines, seconds before. Each sent one command as a pause of 0.7 s ended, under a deadline of 500 ms. All got `TRYAGAIN`.

**Cause.** Input kept its own date only if it was known to be one packet. But a read counts as one packet however many it takes, and only commands with ids put that count right. So after one pipeline, all input looked like several packets.

**Mend.** The kernel dates the last byte, and a command has come once its last byte has. So input that is exactly one command keeps that date, however many packets it or earlier ones took. The date must be that byte's: nothing waits behind it, and the socket has not been closed. TLS hides a close, a new key or the start of another record, so there the socket must have given exactly the bytes of one record of that command.

| option | why not |
|---|---|
| Put the count right after each read | Two system calls on the path of every command with a deadline. |
| Put it right at the look that each socket gets once a second | A connection that had pipelined within that second would still be refused, and so would a command of two packets. |

**Cost.** A read takes one more comparison, which was not timed. After a pause, a lone command is parsed twice, and takes a few more system calls.

**What is left.** A pipeline still counts from the start of the pause, as the page on overload says. So can a lone command under TLS 1.2, or one in several records.

**Tests.** `groups.TestALoneCommandIsInTimeWhateverItsConnectionSentBeforeThePause`, and for the other side `TestALoneCommandIsNotDatedByWhatFollowsIt`. Both run with and without TLS.
