# Refused requests behind Envoy filled a share with receipts

**Found by** an independent check of the mends behind Envoy. The example of 0.4 did not have it.

**How it showed.** A customer with no money and a `keep` of a day filled a share of 1 MiB with 9,500 refused requests. 45 seconds later, all 100 requests of a paying customer were refused.

**Cause.** [The example's release](9400-a-hang-up-behind-envoy-stranded-a-hold.md) had become a plain end, so each refused request left a receipt. That mend put its cost at 30 seconds, but a receipt lasts for `keep`, which can be a week.

**Mend.** In format 11, an end with no amounts whose call is not open keeps its receipt for 30 seconds. Its repeat would charge nothing, so the receipt only has to shut out a late begin, and [an edge sends none so late](9434-a-paused-edge-ran-begins-after-their-release.md). The judge of accounts has the same rule.
An edge cannot leave out the release of a refused begin, since another edge may have refused it.

**Cost.** A second end of such a call, with amounts and over 30 seconds later, is now charged.

**What is left.** The receipts still take room for those 30 seconds (K131), and in format 10 for `keep`.

**Test.** `account.TestOnlyAnEndThatDoesSomethingKeepsItsReceiptForLong`.
