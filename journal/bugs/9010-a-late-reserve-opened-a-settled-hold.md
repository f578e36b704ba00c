# 9010: A reserve that was held for 12 seconds opened a settled hold

**Found by** an independent check of what the promises leave out.

**How it showed.** A proxy held a reserve's first try while the gateway repeated it, worked and settled. The try then took 900 of 1,000 for the hold's whole life.

**Cause.** A settled name was closed for ten seconds, which outlasts only the delays inside the store. A partition alone can delay a try by 22.

**Mend.** In format 11 it is closed for 30 seconds, as long as a receipt lasts.

**What is left.** A try that is later than that opens the hold again, until it lapses. It has the same bytes as a new reserve under that name, so only a name that is kept for ever would stop every one.
Keeping it for the hold's whole life was the other option. With lives of ten minutes, a store would then need 60 times the room for settled holds, and could fill at the upgrade. A caller who needs longer sends the reserve in a `TH.ONCE`, and chooses.

**Cost.** Settled holds take three times the room. The tests that waited ten seconds for a name to open now demand 30.

**Test.** `TestAReserveThatComesLongAfterItsSettlingOpensNothing`.
