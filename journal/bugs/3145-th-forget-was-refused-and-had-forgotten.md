# 3145. TH.FORGET was refused and had forgotten

**Who found it.** An independent check of the mends of groups.

**How it showed.** A name was an id in one group and an open hold in another. The reply was `ERR`, and the id was gone.

**The cause.** The mend of 3114 let the refusal win over any answer.

**The mend.** It wins only over 0. Otherwise the reply is `UNKNOWN`, once.

**The tests.** `route.TestAnIDThatOneGroupHasForgottenGetsNoRefusal`.

**The cost.** None.
