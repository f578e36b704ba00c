# 4703. `activate` waited for ever

**Found by** an independent check of the operator's tools. The replica that `activate` asked was paused as the request came, and the tool still waited after 150 s.

**Cause.** Each tool set its own deadline, and this one had none.

**Mend.** The client bounds every question, and the request to activate, at 30 s. The tool then says that the format may yet come into force. The other requests had bounds already.

**Test.** `TestAnActivationDoesNotWaitForEverForAFrozenReplica`. **Cost.** None.
