# 5530. The mends of format 10, by other routes

A tester who wrote none of them read the code, and then ran real processes of 0.3 and 0.4 together.

## What broke

**A short stay under an hourly plan lost the month's row.** Shorter periods now begin at once, and cut the open row. Three of them later it was gone, with its 900 of use, before a daily job could invoice it. Version 0.3 kept it.

| option | |
|---|---|
| Cut no row | The short periods would have no rows, and the key would need two open periods. |
| Keep more rows | The price of books is frozen. |
| **Keep a row for twice its own length, in the room that three would take with the largest figures** | Under one calendar that keeps nothing more. Usual rows take about 16 of those 123 bytes. |

Rows can now have forgotten ones between them, so a rewind trusts none behind such a gap. The short periods' own rows still go after three more, which the changelog now says.

**The close of a granted hold got `ERR`, so its call was free.** The documents asked for three moves to shorter periods, but one does it: day, week, month, hour. A close and a forced charge now stay on periods of the present length.
That is a calendar of like length, so it gains no allowance. It can put off the time that the error has named, by opening one more period. A plain `SPEND` and a hold are still refused.

**Replicas of 0.3 and 0.4 differ when a hold on a key of 505 to 512 bytes lapses.** [Entry 5000](5000-a-hold-finds-its-counter-without-books.md) foresaw it, and the changelog did not tell. A random load with such keys met it at its first checkpoint in each of four runs.
With no lapses, with keys of up to 504 bytes, or with 0.4 alone, it did not. We found no mend: to report as 0.3 does takes a name that lives only in memory, and restarted replicas of 0.4 would then differ. It is a known issue.

**One hold on a key of over 504 bytes made every `TH.PURGE BOOKS` of its prefix fail,** in 0.3 too. Its empty books were listed, and no command may name them. The purge now passes over them.

**Two changes had no line in the changelog.** A budget that renews by `SET .. NX EX` never renews once a close with `SPEND` has overdrawn it. And a key that was last charged in format 9 gets no alerts from a smaller allowance.

## What held

- Random spends, holds, raises without the plan and closes, sent alone, in transactions and in scripts, on keys of 12 to 512 bytes in two databases. Replicas were upgraded one by one, killed, and activated with hundreds of holds open. Digests agreed, backups passed `--verify`, and books and balances added up to what was paid and charged.
- A hold of 17 sliding windows that 0.3 opened closes exactly in 0.4, in both formats. A new one is refused in scripts and through an edge of 0.3 too.
- A debt takes the expiry away inside a script, and for a hold that was opened before the activation. A debt that format 9 made keeps its expiry.
- `EXACT` books and purges over RESP and HTTP, in both formats and two databases. Alerts of a smaller allowance come once, also from a refusal in a transaction.
- Holds on long keys, raised without their plan, close exactly after a split, a restart in either group, and a restore of both groups with the time moved forward.
- In a full store, open holds settle in a pipeline among settles that get `OOM`, and in a script. A hold on long keys is raised and closed there, and holds are purged. A transaction with one unknown hold gets `OOM` as a whole.

Not tried: rewinds that go back, full shares, the Go client, late commits, ids of top-ups, and the alerts' room.

## The changed tests

Three checks had gone though their code had not, and are back: that tombstones stay within the bounds, the sizes from which a transaction of format 9 leaves names open, and how format 9 joins periods that are set aside.
The simulator's checker applies format 10's rule on debts in format 9 too, and takes a reply's word that a key has books.
