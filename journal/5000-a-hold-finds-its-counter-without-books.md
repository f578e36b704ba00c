# A hold finds its counter without books

## The problem

A joint hold's record has no room for 64 long keys. For a long key it has a digest, and the hash of one record that spells the key. That is the counter, unless the draw has an advance, which outlasts the counter. Then it is the key's books.

A counter's entry does not list its holds: a load puts them back from their records. So a draw with an advance and some of the balance reached its counter only through the books, and 0.3 lost those in two ways:

- A raise without the plan extended the hold, and not the books.
- A `SPEND`'s last key may have 512 bytes, and the id of its books then has 520. `Entry.decode` refused that, and `Filter` dropped what it could not decode.

A restarted replica then answered 99 where the others answered 49, with equal digests. If the counter had no other hold, no replica started, and neither did one restored from a backup that had passed `--verify`.

## The options

| option | for | against |
|---|---|---|
| Keep the books in both cases | Three lines. | It changes what format 9 saves, so digests would differ from 0.3's in a mixed cluster, and 0.3 could not read the backup. It mends no state that is saved already. A balance would still hang on a record that many commands write. |
| Store the counter's hash in the draw too | The cleanest record. | Six more bytes in a record whose size is a frozen price, only from format 10, and old records still need another way. |
| Refuse such holds | No branch in a replay. | Valid programs break, 0.3's proposers still admit them, and saved states stay spoilt. |
| Index every long counter by its digest | One way for all draws. | A SHA-256 and a map entry for each long key with holds, and every path that stores a counter must keep it. |
| **Note the counter's place beside the key's advances** | No saved byte changes. It serves both formats, and old states. | A load may have to read the table once. |

The advances of a key are already in a map under its digest, for exactly as long as some draw has one. So `advances.counters` has the same life, and needs no upkeep of its own. A raise fills it. A load fills it from the books, and if they are gone, by one walk of the table that hashes only long counters. A state with no such hold pays nothing.

## What format 9 must do

The books still give a key its name in the event of a lapse, and events are state.

- **After a raise without the plan** 0.3 reports no lapse, restarted or not. So in format 9 we report none, though we now know the key.
- **With a key of 505 bytes or more** 0.3 has the books in memory and never on disk, so it reports the lapse unless it has restarted. No choice agrees with both. We write no such books in format 9, so the saved bytes are 0.3's, and report the lapse if the counter still holds the draw. That agrees with a 0.3 that has not restarted, unless the draw had nothing of the counter, or was raised without the plan. Then a mixed cluster differs by one `lapsed` event, and the minority fetches the state.
- A 0.3 replica that restarts in a mixed cluster still has the bug.

From format 10 the books last as long as the hold, at any length of key.

My first plan was to save the long books in format 9 too, and leave them out of the digest. 0.3's `restore` and `export` would have called such a backup malformed.

## States that were spoilt

A 0.3 that has loaded a counter without one of its holds saves it with the end of its other holds. A filter would drop the counter's set at that time, while memory keeps the lost hold. So a load lists among the changes each counter that it had to search for. If the other holds all ended under 0.3, the set is gone, and the lost hold's amount stays given back on every replica alike. What 0.3 granted out of held money shows as a negative balance.

test/upgrade opens folders and backups of both kinds, which the real 0.3 wrote.

## An entry that cannot be decoded

| option | result |
|---|---|
| Drop it, and log | Data that was confirmed is lost, and a restart gives wrong answers. |
| Fail the delta | Every replica stops at once, since all have the entry. |
| **Keep it, and log** | The replicas serve on from memory, nothing is lost, and a load refuses the state by name until a release can read it. |

`backup --verify` now loads the state as a restored replica would, which takes a replica's memory. Taking a backup and uploading it still only stream it, since those run beside a small limit.
