# 1151. A flood had more addresses than there were places

**How it showed.** Found by a tester, on real processes. A replica with TLS and `--max-memory 512MiB` got hellos from 2,000 addresses. A login from a familiar address took 0.5 to 1.5 s over RESP, now and then 4 s over HTTP, and once failed. With 4 GiB it took as long as with no flood.

**The causes.** [Entry 623](623-a-flood-of-handshakes-delayed-every-login.md) favours familiar addresses only in the turns to compute. Where places are short, two things come before that.
A full room evicts from the address that holds the most, and a gateway that opens two connections holds more than any of the flood's. And whoever is evicted dials again, so most of the flood waits to be accepted.

**The mend, of the first.** Strangers from familiar addresses are not evicted while they hold less than half of what strangers hold (`share/room.go`). Beyond that they may be the flood, and are judged as before.

**The tests.** `share.TestAFloodFromManyAddressesEvictsNoFamiliarOne`, which fails without the mend, and `TestAFloodFromAFamiliarAddressEvictsOnlyItself`. Each has a planted bug.

**The cost.** In a full room, familiar addresses can keep half of the strangers' places from new ones. An eviction looks up 64 more addresses.

**Still open: the delay.** With the mend, the same logins over RESP take 0.3 to 0.9 s. The kernel's queue is served in order, and shows no address before the accept.
We tried HTTP's lobby on the RESP port, which empties that queue and lets the newest in first. Most logins then took under 90 ms, but one in five took 2 to 3 s, which is worse than before. It would also replace the door that ends RESP's retry storms, so it was not kept.
A lobby that knows addresses might do better. `limit.TestAFamiliarAddressIsLetInAheadOfAFlood` is expected to fail.
