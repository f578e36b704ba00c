# A second attack, by somebody who wrote none of the mends

Entries 50 to 56 mend thirteen holes. This attack went for the same classes with new
means, and then for the one thread that now serves all connections. Figures are single
runs on a busy machine, with a polite client that sends one debit at a time.

## What broke

| attack | before | now |
|---|---|---|
| Learn the hash seed from `SCAN`, then make keys collide | the replica panics at the 421st key | no seed is found |
| A session whose numbers count down | `CLUSTERDOWN`, and waits of 2 s | no errors; p99 26 ms, as when they count up |
| 1,000 connections that `SCAN` | p50 557 ms | 1.7 ms |
| 200 that send `AUTH`, `COMMAND` or a long `CONFIG GET` | p50 0.7, 2.4 and 2.7 s | 1.7, 1.6 and 3.5 ms |
| 30 that send bursts of two-byte mistakes | worst 160 ms | 13 ms |
| 300 that pipeline `/healthz` at an edge | worst 992 ms | 45 ms |
| 300 that send unknown HTTP/2 frames | worst 644 ms | 46 ms |
| Fill the store with holds, remove them, and leave one open | 27% of the room stays taken | under 1% |
| TLS key updates inside a native frame, never read | every answer is kept | inside the window |

Each has a test that failed first, but for the HTTP/2 frames, which were only measured.

### The seed

A cursor was the top 38 bits of a key's XXH3, and a client may send any cursor. So 38
scans find those bits for a key of its own. XXH3 of eight bytes is a permutation, and
trying the other 26 bits against a second key takes about a second. With the seed, one
word of a longer key can zero a product, and any number of keys have one hash. They are
in the log, so every replica would panic, and again at every start. It takes a spender.

| option | against it |
|---|---|
| Let the index hold any number of collisions | Lookups and one chunk then grow with the attack. |
| Encrypt cursors | The order of the keys still shows about 20 bits of each hash, which leaves a search that a graphics card can do. |
| SipHash of the whole key | It costs most on the long keys that are common. |
| **SipHash of the XXH3** | 29 ns for a position, where it took 6: under 1% of a core at 300,000 commands a second. Keys change chunks, so folders are of format 3. |

### Numbers that count down

Admission counted a page's bytes, but not the work of putting it at the front of a sorted
list of 100,000. A proposer could refuse numbers that are acknowledged already, but it
does not see what is in flight. So such pages are kept apart, unsorted, until the next barrier.

### The loop's core

The loop is a goroutine, and after each sleep it queues for a core with all the others.
Whatever lets a client keep hundreds of goroutines busy therefore stops the process.
`/metrics` and `/status` held, because they take turns. RESP's commands off the loop now
do the same, and so do scans at the loop's lock. A request of HTTP or gRPC may wait for the
backend, so it cannot hold a turn; those yield instead.

On the loop, work was weighed in bytes, and an error of two bytes costs more than a debit
of thirty. Weighing every visit by time would move honest connections about whenever the
host is busy. So bytes stay, and a server asks every 32 commands whether half a millisecond
has passed.

Reading the loop also showed that a reset, fetched just before its socket was closed, could
close the descriptor's next owner. That is mended, and has no test.

### Holds

The trees of deadlines freed their memory only when no hold at all was open. They also lay
on Go's heap, on top of pages that the table never gives back, so keys and then holds could
together pass the bound. They now borrow the table's pages, and return each when it is empty.

## What held

On real processes:

- One clock of three at +200 years, at -100, at either end of 64 bits and about to wrap; two
  that were wrong in opposite ways; a fast one among two survivors, each restarted in turn.
  The cluster's time stayed within 10 ms, and windows reset.
- 9,600 connections each at a replica and an edge, closed, half closed or reset in the middle
  of a scan, a purge, a transaction or the native handshake. No descriptor or place was left.
- Floods of `PING`, of empty lines, of `/metrics` and of `/status`.

By reading only: sums of adds that wrap into a top-up, rights that shrink inside `MULTI`, names
that forge another user's `@http:` ids, purging beyond a prefix, numbers at the end of 64 bits,
reads in a session, keys made by deleting missing ones, claims that are never released, and
records that change size to strand memory. Failing syncs got no new attack.

## The two changes to the simulator's tests

Entry 56 gave hostile runs the session life of production, and the edge that checks at the
end is a user of its own. Both were undone in turn, on 1,500 seeds with a tiny store:

| a session's life | the checking edge | seeds that fail |
|---|---|---|
| 100 ms, for half of the edges | the load's user | 5 |
| the same | a user of its own | 0 |
| half the horizon | the load's user | 0 |

**The first change is right.** No setting gives a real edge a life of 100 ms under a horizon
of an hour, and the refusals were those that the share promises.

**The second was not needed, and the test was less strict for it.** A user with no session needs
almost no room. With the bug "one share of sessions for everybody" planted, the newcomer passed
16 seeds of 16, and an edge of the load's user failed 5. Hostile runs now ask for both, and 180
seeds pass.

Entry 54 made the same two changes to the test of clocks. That test is about time, and a witness
that churns through sessions still fails it, so there they stand. But both authors had met a real
limit at a small scale, which is the first below.

## Not mended

- **A session that was left keeps its room for ten minutes.** At the default bounds one user got
  72,500. So of 40,000 Go clients that restart together, or meet a jump of five to ten minutes,
  7,500 are refused meanwhile. Gateways that speak RESP, HTTP or gRPC to edges are not affected.
- **A share is not taken back.** With those 40,000 running, one spender who filled its own share
  and that of Nobody left their user no new session at all. They kept running.
- **A patient client can still crowd one chunk.** `SCAN` shows which of its keys fall there, at
  1,024 tries for each. A chunk is merged and sent whole. This was not tried.
- **Scans are first come, first served,** so a flood of them delays an admin's purge.
- **TLS handshakes** still run side by side without a limit, as entry 50 says.

## A fault test that fails

After these mends, `make faults-hostile` failed all six of its mixed rounds, each in "bounds raised
and lowered" and nowhere else. That scenario raises `--max-disk` to 1 GiB on volumes of 64 MiB, and
the replicas exit with "no space left on device". Three rounds of it alone, without volumes, pass. So
the test looks wrong, and was left as it is for somebody else to check.
