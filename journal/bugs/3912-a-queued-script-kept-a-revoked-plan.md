# 3912. A queued script kept a revoked plan

**Found by** an independent check of clients, by reading.

**How it showed.** A spender queued a script in `MULTI`, lost its plan in a reload, and drew on that plan at `EXEC`.

**The cause.** `EXEC` checks the keys again, but a call's list of plans was that of the time when it was queued.

**The mend.** `EXEC` confines the plans too, as the native port does.

**The test** is `resp.TestAQueuedScriptLosesAPlanThatIsRevokedBeforeExec`. **The cost** is one more pass over a transaction's parts, which is not measured.
