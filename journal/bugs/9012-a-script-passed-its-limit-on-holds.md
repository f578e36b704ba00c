# 9012: A script passed its limit on holds if its key was busy

**Found by** an independent check of recorded histories.

**How it showed.** Of 100 equal scripts with 17 reserves, half took effect while another client debited the key. Alone, all got `ERR`.

**Cause.** The 17th name was added to the task's reads before the count was tested. If the abort's commit failed, the next run found no new name, and tested nothing.

**Mend.** The name that passes the limit is not kept, so it stops every run. That costs nothing.

**Test.** `TestAScriptWithTooManyHoldsFailsThoughItsKeyIsBusy`.
