# The gate refused a long name of an account

**Who found it.** An independent check of the clients and connectors.

**How it showed.** With `op=charge`, a header's value of 72 bytes got 400 on every request, which nginx turns into 500. The guide says that a value which is too long is always hashed.

**The cause.** That was written for keys. An account's path took the value as it came, unless it was a secret.

**The mend.** Each level of the value that would be too long becomes `#h` and as many digits of its SHA-256 as fit, at least 32. Other levels stay, so a long key's name still charges its customer. Plain digits, as for a secret, would have let a visitor name another's hash, so a level that begins with `#h` is hashed too, as the guide says.

**Test.** `web.TestTheGateHashesALongLevelOfAnAccount`.
