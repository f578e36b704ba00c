# 3431. A refusal showed another's balance

**Found by** an independent check of the guards.

**How it showed.** A `SPEND` on a tenant's key and then a reseller's was refused. The tenant's reader saw the reseller's balance in the event.

**Cause.** The event was filed under the first key, with the sum of all.

**Mend.** In format 9 it has only what the first key has left. An event of format 8 does not say whether it had other keys, so no front end can mend it.

**Test.** `TestWhatIsAnEvent`.

**Cost.** The sum is now only in the reply.
