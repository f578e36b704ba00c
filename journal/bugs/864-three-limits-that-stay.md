# 864. Three limits that stay

Each was found by a review of the code or by a tester, and has a test that is expected to fail. This is why they are not mended.

## An id that is reused for another command

An id keeps 63 bits of its command, so another command passes for the first once in 2⁶³ ([491](491-a-collision-by-chance-did-harm.md)).

**No client can steer it.** The hash is SipHash under a key that only folders and backups hold. No reply shows a fingerprint: `TH.LIST` leaves it out, and the state's digest has a key of its own.
So a guess costs a command, and tells only whether it was right. At 300,000 a second on one id, that takes a million years. An id from a backup of format 5 or less has the old hash until it ends, and that can be steered.
Whoever does so must have the right to that id, and gains only its first reply, which a true repeat would get too.

**No record that is shorter than the command can end it.** There are more commands than such records, so two share one. To keep whole commands would make each id as large as its keys, or its script, in a new format,
against a chance that is far below that of a flipped bit. That is possible, and was judged worse than the bug. `quota.TestAnIDIsRefusedForEveryOtherCommand` shows it with hashes of four bits.

## A bit that flips on its way

A check covers bytes only from when it is made until it is verified. Redis's protocol, JSON and Envoy's calls bring none of their own, and TLS ends at our buffer. So a command lies unchecked for a moment after it is read,
and a reply before it is written. If `INCRBY k 1` turns into `INCRBY k 3` there, the process is in exactly the state that a client who sent the second would have put it in. Every replica then agrees on the wrong command, and no program can tell.

More checks could shorten that time, as could answers that several replicas work out and compare. Neither ends it, and the second costs every command a round trip. Only memory that corrects errors covers all of it.

## A loader's id that waits five seconds

Take two runs in which a try has lain in its socket for some time. In one its id is new. In the other it came while that id was alive, and the id has since ended and been forgotten.
The store is in the same state in both, and must run the try in the first and not in the second. So it must refuse both, or forget no id while any try waits, or limit the wait.

- Nothing limits the wait: a pause or a stall of any length adds to it. To forget nothing meanwhile would break the bounds, and no replica knows what lies in an edge's sockets.
- A longer grace costs room for every id, and more loaders pass it again ([683](683-loaders-of-ids-are-refused.md)). One that goes by the try's own `ttl_ms` would charge twice when a repeat names a longer one than the first did.
- To note when the last forgotten id ended would help only where none ends for seconds on end.
- Smaller sockets move the wait to the client's side, and turn the refusal into a second charge.
