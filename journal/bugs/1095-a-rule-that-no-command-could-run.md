# 1095. A rule that no command could run let everybody in

**How it showed.** A bucket of 50,000 that gains one a day was loaded. Every call that matched it failed, so Envoy by default admitted the request. Found by a tester, on real processes.

**The cause.** A command refuses a bucket that takes over a century to fill. The rules' parser did not.

**The mend.** The parser has the command's own check judge each bucket.

**The test.** `rules.TestBadFilesAreRefusedWithTheirLine`, with a planted bug in `fronts.patch`.

**The cost.** A folder with such a rule no longer loads.
