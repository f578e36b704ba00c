# A denial was audited under the next user

**Who found it.** An independent check of the request path.

**How it showed.** One user pipelined a script that is denied, and then `AUTH` as another. The audit log blamed the second.

**The cause.** A reply's denial is logged under the connection's user when the reply comes. A command that waits for its key was also sent under the user of that later moment.

**The mend.** A change of user waits until the commands before it are answered. That mends both, where a user in each slot would have mended one at a time.

**The cost.** A round trip, for a client that changes its user in mid-pipeline. A first login has nothing to wait for.

**Test.** `resp.TestADenialIsAuditedUnderTheUserWhoSentTheCommand`.
