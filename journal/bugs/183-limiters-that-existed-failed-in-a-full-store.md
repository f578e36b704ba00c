# Limiters that existed failed in a full store

**How it showed.** In a full store, `ZADD`, `LPUSH` and `INCRBYFLOAT` on keys that existed got `OOM`. A sliding log that had shrunk could not grow back, since new keys took the room. Many limiters admit everything on an error.

**Cause.** A commit that made a value longer counted as a new key.

**The mend.** Growth is a need of its own, with room that new keys cannot take. The thirty-second that records may pass their limit by is now cut in four: for any value that grows, for values of up to 4 KiB, for renewals, and for commands in flight. A tenant's sixteenth is cut in two likewise, and a tenant is charged only for what a value grows by. Endless growth fits no bound, so `limits.md` says how much does.

**Tests.** `TestValuesThatExistCanGrowWhenThereIsNoRoomForNewOnes` and `TestEndlessGrowthStaysInsideTheBound`.

**Cost.** Renewals, and new records in flight, have half the room that they had, except under small bounds. Bounds that leave keys under 64 MiB hold up to 1 MiB less. Speed was not measured.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.

**What is left.** A tester later pointed out that the promise is worded for any command on a key that exists. Memory is finite and a value can always be made longer, so that and the bound cannot both hold.
The bound wins. The rest is a known issue, which `TestNoKeyThatExistsIsRefusedInAFullStore` shows.
