# 1973: Import, and the release

## Import

The guide's shell loop took 21 s for 2,000 keys, lost expiries and failed on a hash.

| option | |
|---|---|
| Act as a replica of Redis, or read its dump | One moment of all keys. But hosted Redis forbids it, and the dump's format changes with each release. |
| `DUMP` and `RESTORE` | The same format, which the state machine would have to read. |
| **`SCAN`, and each type's own commands** | Chosen. It needs only a reader's rights, and the same code reads both sides for the comparison. |

The check is a second scan, and not a reading back of what was written. That costs twice the reads, and finds what matters most: a gateway that still spends in Redis.
Lives are copied as lengths, so the two clocks need not agree.

A million strings and 50,000 hashes took 17.5 s, half of it for the check. That was one run, into five replicas on a crowded machine.

## The release

nfpm makes the Debian packages, and `tar` and `sha256sum` the rest. GoReleaser would do all three, but would have a second copy of the build's flags.
The package restarts nothing, since an unattended upgrade of five machines at once would be an outage.
