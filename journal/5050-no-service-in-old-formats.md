# No service in old formats

## The problem

Version 0.3 served clients in formats 7, 8 and 9, beside the replicas of 0.1 and 0.2. That took 29 files, and 89 uses of a format's constant.
Five of its sixteen known wrong answers, and four other known issues, existed only in those formats or only for those releases' edges and Go clients.
None could be mended, since a logged command must keep its meaning. And every rebuild of storage or of the request path would have had to carry the old rules of admission along.

Stored data must still open whole.

## The options

| option | verdict |
|---|---|
| Keep serving | The wrong answers stay for good. |
| Convert each folder by itself, offline | Loses data. A command that was chosen fast is only votes in several logs. In the stored folders of formats 7, 8 and 9, each of the fifteen lacks acknowledged adds when it is salvaged alone. |
| Refuse old folders, and have users go through 0.3 | Simplest, but a user with only folders and the newest binary is stranded. |
| Activate by itself once recovered | Takes away the way back, with no operator's word. |
| **Recover together in the old format, refuse clients, and let a majority activate** | Chosen. |

The first commit removed 20 files of the product. Codecs, voting rules and meanings stay. Bids, questions for the time, the steps of format 8's `SET` and old edges' rights go.

## Decisions on the way

- **A majority activates.** Nobody is served meanwhile, so one dead machine would keep the store shut. An old binary that returns stops at the format, as it always has.
- **A replica below 9 exits beside any earlier release, 0.3 too.** That one would take commands, and count on bids and answers that it no longer gets. The replica has replayed by then, and may have logged a promise, but only in the old format. The real 0.3 starts on that folder again.
- **An edge or a Go client uses no server that serves format 8.** It has lost the way to change plans without versions.
- **A restore keeps no format below 9.** `--keep-format` and `promote` give 9, so that they still agree with each other, and 0.3 can still run the result.
- **A split that was ceded in format 8 can be finished with this release,** since that takes no client's command. Its child cannot be taken for lost. A restore from such a backup records no former child, and that is how `--child-lost` knows later.
  What is left: if 0.3 has restored such a parent into format 9, and the split is still unfinished, nothing tells it from a split of format 9.
- **Relays work in old formats,** since no release that lacks them can be a peer.

## Wrong guesses

A first sketch compiled, and recovered real folders. It still had three faults.

- It deleted the guard against a script that sets a balance which a hold of format 8 has made negative. Such holds stay open in formats 9 and 10, so that would have lost money. An old test found it.
- It dropped the end of a beacon of format 7. But founders of every release speak format 7 until they have chosen one, so 0.3 and 0.4 could not have founded a cluster together. Reading found that.
- It lost a line that remembers the users in force, which shared a statement with something that had to go.

"A store that 0.1 has nearly filled can lose its margin" looked like one more issue that would end. It does not: it comes from what records cost, and not from the format that serves them.

## What the simulator found

Its new seeds stop a loaded cluster of format 7 or 8, and recover it under faults while an operator activates. Four of the first hundred never served again.
A replica that had no state yet said that format 10 was in force, because an empty machine has the newest format. The operator believed it, and left.
An activation now goes by the history's format too. 6,000 seeds then passed.

Two other failures were the new seeds' own. Two storms in a row each chose a minority of wild clocks, which together were a majority. And the judge tells
commands apart by their amounts, so it took a lost `INCRBY 4` for a later one. That history was checked by hand, and was legal.

## The stored folders

The old ones had three replicas, were idle when killed, and so could not have shown a lost vote. The new ones have five. Their coordinator is frozen for 20 ms before the kill, under a load of adds.
That is not always enough: format 8 took five tries on busy cores until no folder knew everything. A test now requires that.

Half of the adds go to a tenant whose share is full, so they are logged with conditions. With a record's price made one byte lower, the folders of formats 8 and 9 lose acknowledged adds, and the test fails.
The folder of format 9 has every kind of entry, as counted in its salvage.
