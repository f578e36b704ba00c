# 3316. A stopping edge dropped commands that it had read

**Who found it.** An independent check of the record.

**How it showed.** An edge had read 1,800 transactions on one hash when it got `SIGTERM`. Each needs a round trip, so after six seconds it hung up. Most had no reply, and the one in flight ran.

**The cause.** A shutdown went on submitting until its time was over.

**The mend.** It stops submitting when there is just time left for a command in doubt to get `UNKNOWN`. What has not been submitted by then gets `LOADING: shutting down`.

**The test.** `resp.TestShutdownRefusesWhatItHasNoTimeFor`.

**The cost.** A pipeline that would have finished between half a second and six seconds after the signal now has its end refused.
