# 3613. A lowered share refuses spends

**Found by** an independent check of the core.

**How it shows.** A share was lowered below its use. `TH.DEBIT` went on, but every `TH.SPEND` under a plan got `OOM`, even one of 0.

**Cause.** Books count for their present size, so a spend asks for the margin in which they could grow.

**Mended in part.** A spend of 0 writes no books, and now asks nothing for them. For the rest, books would have to count for their largest size, about 180 bytes more each. A store that is nearly full would then be over its bound at the activation.

**Test.** `TestSpendsOnExistingBooksGoOnInAShareThatWasLowered`, whose second half is expected to fail.

**Cost.** None.
