# 4705. A stalled download held a restore

**Found by** an independent check of the operator's tools. One response of S3 stopped half way with its connection open, and `restore` still waited after 90 s.

**Cause.** The library limits only the wait for an answer to begin.

**Mend.** A connection to the storage fails once it has moved no byte for a minute. That covers uploads and listings too.

**Test.** `TestADownloadEndsWhenItStallsButNotWhileItIsSlow`. **Cost.** None.
