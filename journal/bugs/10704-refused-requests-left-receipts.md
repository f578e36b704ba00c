# Requests that were plainly refused behind Envoy left receipts

**Found by** [an earlier mend](9433-refused-requests-filled-a-share-with-receipts.md), which left it open as K131.

**How it showed.** Each refused request left a receipt for 30 seconds, so 300 a second from a customer with no money filled a share of 1 MiB.

**Cause.** The edge that gets a release cannot know what became of its begin. But Envoy does, if it has had the answer.

**Mend.** A refusal has `held: nothing` in its metadata if it is Envoy's first attempt, and no begin of the request was granted or is in doubt. The example passes that on in the release, whose rule is then `end_if_open`, which leaves no receipt. For that the begins' cluster now counts attempts too. `refused_by` would not do: an earlier attempt may still run after a later one's refusal.

**Cost.** Users must copy the example and its rules again. With an older edge, the release is what it was.

**What is left** of K131 is callers who hang up before the answer, and begins that fail or are shed. Their begins may yet run, and something has to remember each until it cannot. In the store that is the receipt. An edge could instead repeat an `IFOPEN` 30 seconds later, but the hold would last until then, and a flood would push those out of its memory.

**Tests.** `examples.TestEnvoysRefusedRequestsLeaveNoReceipts`, on a real Envoy, and `envoy.TestOnlyARefusalThatIsSureOfItSaysThatNothingIsHeld`.
