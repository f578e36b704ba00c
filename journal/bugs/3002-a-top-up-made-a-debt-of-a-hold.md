# 3002. A top-up made a debt of a held allowance

**Found by** independent checks of metering and of the Redis side.

**How it showed.** A key with a balance of 20 had 500 of its allowance held. `GETEX`, which changes no value, left it at -480 after the close. `INCREX`, `INCRBYFLOAT` and `APPEND` did the like.

**Cause.** A draft wrote every counter back with a `SET`. In format 8 a held allowance shows as a negative balance, and a `SET` of such a balance drops its holds. The new value still had the held amount taken off.

**Mend.** A command that works out a held counter's value from the old one commits the difference as an add (`Draft.Amend`). So does `SET .. IFEQ`. That changes no logged command, so it holds in every format.
A script that does `GET` and then a plain `SET` cannot be told from one that renews the balance. Only format 9 mends that, where the balance no longer shows the allowance.

**Test.** `TestChangingABalanceKeepsWhatIsHeldOfItsAllowance`, in formats 8 and 9.

**Cost.** Such a commit has one more op. Not measured.
