# 815. django-redis overwrote its counter

**How it showed.** Found by a tester, on real processes. Sixteen threads called `incr` on one key of an overloaded edge. It returned 1,426 times, and the counter stood at 1,142. So django-ratelimit admitted a fifth too many, just in a flood.

**The cause.** The library takes any error of its script for an overflow, and then adds by `GET` and `SET`. redis-py reports `TRYAGAIN`, `CLUSTERDOWN` and `UNKNOWN` as such errors, and only `LOADING` as one of the connection.

**The mend.** The library does not name itself, so its two scripts are known by their hashes (`resp/quirks.go`). Their refusals say `LOADING`, which means the same to us. In place of `UNKNOWN` the connection is closed, which does too.

**The test.** `resp.TestDjangoRedisNeverOverwritesACounter` runs the real library, with a planted bug in `fronts.patch`. It will also fail if a newer release changes the scripts. The first case was exact in two runs after the mend.

**The attack.** Another tester found that a command which exactly filled the input buffer was taken for the first of several, and got the usual error. That no longer matters, and the test uses such a command.

**The cost.** `incr` now raises in an overload, and redis-py dials again after each such error. Other programs that overwrite after an error are not helped.
