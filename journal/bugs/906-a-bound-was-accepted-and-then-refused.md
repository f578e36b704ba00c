# 906. A bound was accepted, and then refused

**How it showed.** A full store's `--max-disk` was lowered to just above its keys, and every replica served. Sessions then grew by 400 KB, and after a crash none would start under that bound. Found by a tester, on real processes.

**The cause.** A start counted the sessions as they were, while the admission always gives them their whole part.

**The mend.** A start counts them at their whole part too (`replica/bounds.go`). So what it accepts cannot grow past what the next accepts.

**The test.** `replica.TestAStartLeavesRoomForSessions`, with a planted bug in `saving.patch`.

**The cost.** The least bound that a store starts under is about a sixteenth higher. A store that was filled under the same bounds is not affected.
