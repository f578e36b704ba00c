# 1362. Listings begin with a fence

**How it showed.** A replica that was cut off answered `SCAN`, `DBSIZE` and `TH.LIST` from its old keys, still after 10 s. The promise says that a minority never answers wrongly.

| option | |
|---|---|
| Refuse while the replica is not ready | Wrong until it notices, and a replica that is merely behind never does. |
| A linearizable read first | It orders only its own key. Another replica may have acknowledged a write on the fast path that is not settled here. |
| A fence for every page | Needs nothing in the cursor, but a million keys take 4,000 barriers. |
| **A fence at cursor 0, and its era in later cursors** | Chosen. `FLUSHDB` already worked so. |

**A barrier conflicts with everything,** fails the commits of scripts that used the time, and could once [stop the agreed clock](bugs/960-scans-at-every-replica-stopped-the-agreed-clock.md). Only admins could ask for one. Now any reader can. So:

- All who wait at one time share one fence. It must *begin* after each of them came.
- They wait before they take the process's one turn at the keys, so later pages of other scans are not held up. In the test of 200 scanners, a purge waited for 8 and 17 scans, where 100 are allowed.
- After a fence the replica rests ten times as long as that took. It may save up a second of rest, so a few listings in a row do not wait. A fixed interval would be too long on one machine, or too short across a country.
- The rule of entry 960 still applies, since it is the same fence.

An edge has no fence of its own: its replica fences the first page, also for an edge of version 0.1. An edge still asks one question at a time, so its listings do not share fences.

**The cursor.** `FLUSHDB`'s cursors have bit 63. That would break clients that keep a cursor in a signed integer or a float, and an edge of 0.1 refuses such a cursor from a client. So a listing's has bit 52 and 21 bits of the era.
A replica of 0.1 would take it for the end of the scan, so it is given only in format 8. A replica that is behind refuses at once. To wait, as a flush does, would let a made-up cursor hold the turn for 5 s.

The 21 bits tell ahead from behind for a million barriers, which is 12 days at rest. A cursor that is older gets `TRYAGAIN`. A replica that has been cut off for longer, without a restart, could go on with a scan that began elsewhere.

**Tried on three real replicas and four cores.** One scan of 5,000 keys took its 50 pages in turn from an edge of 0.1, a new edge and two replicas, and showed each key once. With ten clients repeating `DBSIZE` at each replica and at an edge, nothing was refused.
Each replica answered about 370 a second, and the edge 40. A client whose scripts read the time ran 665 and 707 of them in two seconds, against 712 without the flood.
