# A candidate that could not win

**How it showed.** Two of three replicas were left, and never elected a coordinator. One had a shorter `--election-timeout` than the other.

**Cause.** That one knew that some extensions were chosen, but not what they held. A replica that is behind takes few batches, so it never gathered the tail in the other's promise. It campaigned again and again, and each time the other gave it time to finish.

**The mend.** Each half is mended.

- A candidate takes every batch that a promise's tail names. That is bounded by what the promiser holds, and by the room in the log.
- A replica gives each rival time only once before its own turn. So whatever else may keep a candidate from winning, the others get to try.

Neither changes what is promised or accepted.

**Tests.** `TestACandidateThatIsBehindDoesNotBlockElections` and `TestARivalThatKeepsCampaigningDoesNotPutOffOurTurn`.

**Cost.** A rival's second attempt can now be cut short by another candidate. Waits still double with each contest. That was not measured.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
