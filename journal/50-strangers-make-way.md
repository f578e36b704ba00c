# Strangers make way

**Problem.** Every limit on connections was first come, first served, and counted a
connection before it had shown a credential. So whoever came first with no credential
had the process. A review showed it for the bytes of HTTP requests and for the peer
port's 64 handshakes. Looking for the class, we found four more things that a stranger
could use up: the places of `--max-connections`, the 16 spare ones for probes, the shared
buffers (through half-sent RESP commands and gRPC calls), and the open files, since an
edge's default of 65,536 connections is more than many systems allow.

**Options.**

- *Shorter timeouts.* An attacker reconnects. The peer port's was 2 s already.
- *A small, separate limit on strangers.* Everybody is a stranger at first, so filling
  that limit is the same attack, only cheaper. If it evicts, 40,000 gateways that
  reconnect at once evict each other.
- *A limit for each address.* Gateways behind one NAT need it high, and then it stops nobody.
- *A port for probes alone.* It helps only probes, and strangers can dial it too.
- *Evict the oldest stranger.* Simple, but a quick flood then evicts a distant client
  in the middle of its handshake.

**Choice.** One mechanism for all of them, `internal/lobby`. Strangers may use whatever
users leave, and a little more that users cannot take. When somebody needs room, a
stranger is evicted: from the address that holds most, and there the greatest holding
times age. It compares a sample of 64, so an accept costs the same in any flood. Nothing
is evicted while there is room. The limit on connections is lowered to fit the open files,
because `EMFILE` evicts nobody.

**Measured** on three replicas with users and TLS, `--max-memory 1GiB`, on loopback, one
run each. A probe had 1 s and no retry.

| strangers | e883ede | now |
|---|---|---|
| 4,000 silent HTTP sockets, reopened when closed: probes answered, from the same address | 0 of 40 | 40 of 40 |
| the same, from another address | 0 of 40 | 40 of 40 |
| 620 unfinished requests of 32 KB, and 30 smaller: probes answered | 39 of 40 | 40 of 40 |
| 1,000 silent sockets on each other peer port: a replica at a new address is ready in | not in 12 s | 0.1 s |

The third row did not show the fault in that run, presumably because a gap was left that
a probe fitted. `TestUnfinishedHeadersDoNotFailProbes` fills the gap, and at e883ede its
probes fail. A replica that came back at its old address was ready in 0.1 s in both
versions, since the others dial it and that flood began at the same moment.

**Not solved.** TLS handshakes cost processor time before anybody is known. A client at
the flood's own address is safe only if it is quicker than the flood's turnover. A
connection whose user has since been removed keeps its place.
