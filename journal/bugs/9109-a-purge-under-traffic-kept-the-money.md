# A purge under traffic kept the money

**Found by** an independent check of accounts.

**How it showed.** Gateways made calls of 20 ms while `TH.PURGE ACCOUNTS acme/ 0` ran. It answered that it was done. The customer was still there with its balance, but without its payment ids, its receipts and its keys' terms. A suspended key was served, and a repeated payment of 1,000,000 was applied again.

**The cause.** Nothing kept new calls out. A customer with an open call is not removed, and the purge took "not removed" for "gone already".

**The mend.** A first stage suspends the customers under the prefix. In the last stage, one that was not removed is looked up. If it is still there, it is suspended again and the purge goes back to the ids. All that is in the front end, so it works in any format.

A prefix below a customer had the same mistake: a level with open calls stayed, with its terms. It cannot be shut first, since the purge removes its suspension. In format 11 such a level is cleared, and keeps only what its calls hold.

**What it costs.** One more pass through the store. A purge that is abandoned leaves its customers suspended, and perhaps without their payment ids.

**Tests:** `resp.TestAPurgeUnderTrafficLeavesNothing`, and `quota.TestAPurgeLeavesNothingOfATenantsAccounts`, which required a level with a call to stay as it was and now requires it to be cleared.
