# 1221. Four tests asked too little, and version 2 had none

**How it showed.** Found by testers, in a review of changed tests. No fault of the store was behind it.

- Envoy's two tests of long requests asked again for a minute until one was admitted, so they passed with nine in ten refused. A request that is too large now gets one try. In a flood, where one that is held up behind its headers is refused, 18 of 20 must be admitted. Any error fails both.
- `server.TestALoaderIsNotRefusedWhileItsReplicaFetchesAState` took any error but `LOADING`. It takes only `UNKNOWN`.
- `faults.TestAStrandedReserveDoesNotRunThoughMoreIsSentBehindIt` took any refusal, and over HTTP the default deadline could have been the reason. Every way now names a long deadline. A stranded reserve must be refused as held up, and a fresh one must run.
- No test spoke version 2 of the native protocol. `native/undated_linux_test.go` does, at both ends.

**The cost.** About a second of tests.
