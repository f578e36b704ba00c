# A full total made every call free

**Found by** an independent check of the guards.

**How it showed.** A spender sent 1,000 ends of 10^15 tokens, which cost it no money. After that every begin of its customer was granted, and every end got `ERR a sum would pass 10^18`. A customer with 10,000 was served 55 calls of 2,000, and paid nothing. Every charge with tokens failed too, at any level of that customer.

**The cause.** A command that would take any sum past the bound failed whole. Holds were checked apart from totals, so a call could open that could never be charged.

**The mend,** in format 11. No request or end fails for a sum.

- Counts of tokens and units stop at 10^18, in the totals and in each level's day and period.
- Cost had the same hole, by way of a debt of 10^18 and an allowance that renews. What a customer can still be charged now bounds its funds, so such a customer is refused for `money`. An end is charged up to the bound.
- Holds that would pass the bound are refused as `calls`. An error there would be served by a gateway that fails open.

The mend first proposed was to refuse a begin whose hold could not be charged. That leaves a spender able to stop every other key of its customer for good, and an end may exceed its hold.

**What it costs.** A customer whose tokens have reached 10^18 shows no more of them in its statements. Its cost is still right.

**Tests:** `account.TestASpenderWhoFillsATotalMakesNoCallFree`. Three tests required the old error. They still do in format 10, or require the model's reply and the stopped count in 11: `TestInFormat10ACommandThatWouldPassTheLargestSumChangesNothing`, `TestTheCommandThatPassesABoundChangesNothing` and `TestADaysUsageIsBoundedAfterItsCustomerIsSetAgain`.
