# 3538: A full share refused a close

**Found by** an independent check of the mends of money.

**How it showed.** Short strings grew until a full share's margin was used. The close of an open hold under a plan then got `OOM`, so its call was free.

**Cause.** A close may make the books longer, and so counts as a renewal. A store keeps room for renewals beyond that for growth, but a share gave both one limit.

**Mend.** In format 9 renewals have a limit of their own. [Entry 3018](3018-new-keys-used-up-a-shares-margin.md) has the figures.

**Test.** `TestEachNeedLeavesSomeOfASharesMarginForTheNext`.

**Cost.** The proposers' standing parts are smaller, as that entry says.
