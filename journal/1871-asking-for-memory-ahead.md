# 1871. Asking for memory ahead

**The problem.** At the peak an edge spent 3.5 µs on a command of `norrland`, which would be nine cores at 2.5 million a second. The dearest functions did next to nothing: each waited for the first touch of a ticket, a pending command or a connection.

On a shared host, runs in turn differed by more than any change. So two builds ran **side by side**, as two edges of one cluster under one generator, and we compared their processor time for a command. The same build twice agreed within 2%.

| one run each | 32 connections, 256 deep | 16,000 connections |
|---|---|---|
| chained and lone commands take no place in the gate (`resp/bypass.go`) | 2.70 to 2.41 µs | |
| tasks, connections, sources and pending commands are asked for in bunches (package `prefetch`) | 2.65 to 2.27 | |
| both | | 29.3 to 27.4 |

So 2.5 million a second would take the edges under six cores. We did not time `metered` again; it took 5.7 µs before. At one million a second on four edges the packs are smaller, and a command still takes 3.3 µs, as it did.

A burst used to make a ticket for each command before it sent any. Now each is made as it is sent, so one serves for all. A lone command gets its place in the gate only if another follows it.

**A wrong guess.** Misses were a sixth of a lone request's time, and we expected to win that. Asking takes time too, since it must walk the page tables, and a reply still passes through six objects one after another.
