# 3816. A timeout forgot a thin link

**Who found it.** An independent check of the mends of the core. Version 0.2 has it too.

**How it showed.** At 80 KB a second, a replica that had missed 1.4 MB took in 16 MB, and never caught up.

**The cause.** A piece took longer than the cap on a doubled timeout. Late pieces raised the wait beyond that, and the next timeout lowered it to the cap again.

**The mend.** A timeout never shortens the wait. In one run the replica was then ready after 64 s, having taken in 5 MB. So it still wastes pieces.

**The test.** `catchup.TestATimeoutDoesNotShortenTheNextWait`.

**The cost.** After a thin link, each silent donor gets the long wait, until one answers.
