# In Node, a try spent its time in the queue

**Found by** an independent check of the mends of the packages.

**How it showed.** Of 30,000 charges at once on three crowded cores, up to all raised `Unavailable`, and 0.4 granted all. No charge was wrong.

**Cause.** A connection has at most 1,000 tries on their way. The time of the others ran while they waited. So they were sent with almost no window, or went to the back of the queue.

**Mend.** While the connection answers, a try that waits behind others keeps its place until its command's deadline. Its own time starts when it is sent.

**Cost.** Such a command may have no time left for a second edge. A burst that the process cannot send within `timeoutMs` still fails. In three runs by turns, 30,000, 29,813 and 30,000 were granted; before the mend 16,869, 29,811 and 8,033. 0.4 granted all, in 1.2 to 1.6 s against 2.2 to 2.7 s. So the largest burst that passes is still smaller than it was, and at worse moments both failed.

**Tests.** In Node's `client.test.ts`: "a try that has waited behind others still gets its time".
