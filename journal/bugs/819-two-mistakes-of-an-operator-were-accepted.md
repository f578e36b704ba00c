# 819. Two mistakes of an operator were accepted

**How it showed.** A tester found both, the first by reading.

- With `ca.crt` moved away, `certs` made a new authority and wrote its key over `ca.key`. No certificate could then be issued for the running cluster.
- With an `--election-timeout` of `-1s` or `1ns`, no cluster formed.

**The causes.** `certs` looked only for the certificate, and `serve` did not check the flag.

**The mend.** Both are refused, and change nothing.

**Tests.** `auth.TestAnAuthoritysKeyIsNeverReplaced` and `server.TestAnElectionTimeoutThatNobodyCanKeepIsRefused`.

**The cost.** None.
