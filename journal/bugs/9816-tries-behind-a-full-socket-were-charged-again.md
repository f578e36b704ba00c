# Tries that waited behind a paused edge's full socket were charged again

**Found by** an independent check of the core, by a model that had not written the code.

**How it showed.** An edge was paused for 37 s while a gateway wrote 4,000 debits, with ids of 30 s, into one connection. The gateway repeated them elsewhere. The edge woke, refused the 1,300 that had fitted into its socket, and charged the other 2,670 again.

**The cause.** A try is dated by the kernel as it arrives. These had waited in the client's kernel for our window to open, and so arrived as new.

**The mend.** If a socket was not read for a second while 16 KiB or more waited in it, what follows may be as old as what waited. That is a doubt, which the store already knows how to judge. It lasts a second. After a stall of five seconds it also lasts until the socket is empty, for at most 4 MiB beyond what waited, which is what Linux lets a sender buffer.

| option | why not |
|---|---|
| Reset the connection | Sure, but a patient loader would be cut off by any long election. |
| Keep the old date until the socket has been quiet for a while | A gateway's shared connection never is. |
| Renew the second at each full read | The first try. A connection with one full read a second would have had its ids refused for 10 MiB, which is ten seconds at 10,000 commands a second. |
| Go by the age of the input, with no stall | A loader's input is always old, so all its ids would be refused. |

**The cost.** After a stall of four seconds or more, such a connection's commands with ids get `TRYAGAIN` for up to a second longer. A loader's socket never empties, so it loses up to those 4 MiB, though much of that was written after the stall. We cannot see the client's buffer. The bound was 10 MiB at first, and an independent check of this mend then had 145,316 of 250,000 debits refused after a pause of 6 s, against 1,568 in 0.4. That cost is listed under K63.

**What is left.** A client that keeps tries in a queue of its own for longer than that has held them up itself, as a proxy does. A reader that is slow for long, but never stalls for a second, still dates by arrival. Only a patient connection can be read so slowly.

**The test** is `TestWhatFollowsAStallIsAsOldAsWhatWaitedInIt`.
