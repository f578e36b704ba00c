# 3537: A backup did not follow one address

**Found by** an independent check of the operator's tools.

**How it showed.** `backup` with one address failed once that voter had been retired.

**Cause.** A single address was used as it was.

**Mend.** If it is a follower's, `backup` asks the voters that it names.

**Test.** `TestABackupFindsTheVotersThroughARetiredOne`.

**Cost.** None.
