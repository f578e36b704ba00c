# 9015: GETEX of a long string failed only through an edge

**Found by** an independent check of recorded histories.

**How it showed.** `GETEX k EX 100` on 40,000 bytes worked at a replica, and got `ERR` through an edge. So did `SET .. GET`.

**Cause.** An edge numbers its commands, and a numbered commit carries its reply, for the session to keep. With the value that it writes, that passed 64 KiB.
To write only the expiry would not do: `EXPIRE` carries the value too, since a commit must carry what it saves, and `SET .. GET` has two values.

**Mend.** In format 11, a commit that is too large and whose reply is its first key's old value carries only the length. The machine takes the bytes from the key, which the commit has just checked against their hash.

**Cost.** One bit of a commit's head. Such a commit adds up to twice its size to a checkpoint, which its price counts.
A transaction or a script whose reply is anything else still has 64 KiB for that and its writes, as the reference says, though a replica's own port allows more.

**Tests.** `TestANumberedCommandReturnsAndReplacesTheLongestString` and `TestOnlyTheOldValueIsEchoed`.
