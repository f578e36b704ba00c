# 3302. A lone refusal invited a resend

**Who found it.** An independent check of the known issues. [Entry 2040](../2040-the-assumptions-that-had-no-proof.md) had called it impossible to mend.

**How it showed.** The first command of a go-redis pipeline arrived in an outage, and the rest after it. The client resent all of it, and the rest was charged twice.

**The cause.** A refusal got its colon only if the server could see a pipeline around it. The proof assumed that a lone command must get the word on which clients resend. No promise needs that.

**The mend.** Every refusal has the colon. The guessing at a pipeline's end is deleted, with the special spellings of a lone `LOADING` and `CLUSTERDOWN`.
Redisson matches the start of an error, so it still resends. By its source it leaves out the commands of a batch that have succeeded. It was not run.

**The test.** `resp.TestGoRedisDoesNotResendAPipelineWhoseFirstCommandCameAlone`. It replaces one which required that go-redis resends a lone command.

**The cost.** go-redis, and clients in Cluster mode, no longer retry a refused command by themselves, and redis-py raises a plain `ResponseError`. A program sees refusals that a few quick retries used to hide.
