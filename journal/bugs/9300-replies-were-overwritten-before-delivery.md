# Replies were overwritten before they were delivered

**Who found it.** An independent check of the request path, on real processes.

**How it showed.** An edge started after a split, with the parent's addresses only. One connection read a plan, and others sent debits. In 11 of 32 starts another connection lost its reply, got one that could not be read, or the edge panicked on a stray tag. The Go client did the same.

**The cause.** `admit.Queue.Deliver` put each buffer of replies back among the spares at once, so the replies were valid only "until the queue's next call". The router made such a call before it had delivered them: it handed the read on to the child, which led to a comparison of plans, which submitted to the same queue. That took the last spare buffer, and wrote over it.

**The mend.** A buffer goes back at the next `Deliver`. So nothing that a caller does with one turn's results can spoil them. Putting off that one submission would also have ended the crash, but left the trap for the next caller.

**Elsewhere.** A replica's two queues copy their replies inside `Deliver`. Commands that are handed back or on are copies already.

**The cost.** A queue keeps two turns' buffers in place of one.

**Tests.** `admit.TestDeliveredRepliesOutlastLaterCommands` and `route.TestCommandsThatAreHandedOnOverwriteNoReplies`. Both fail without the mend.
