# 99: An attack on what scripts answer

Somebody who wrote none of it read the runner, the draft, the commit, the opaque values and the rights that a call carries, looking for a wrong answer, a broken
right or a broken bound. It was a short attack: reading, and tests on one machine's state. It ran no cluster and no fault.

## What broke

Each was seen to happen, and has a test in [hostile_test.go](../internal/state/script/hostile_test.go).

| | how | the mend |
|---|---|---|
| **A spender could raise its budget.** | A call's rights are lowered in place, in what was taken to be one byte. But a number could be spelled in ten, with bits beyond the 64th, and then only those were changed. On the native protocol that made a spender an admin of every key that it could name. | Such a number is malformed, as a padded one already was. |
| **A value changed in its last millisecond was deleted, in mid-script.** | A key lives through the millisecond of its expiry. But a commit's put deleted a value with that expiry, as `PEXPIREAT` does. The script's next write then made a new key, without the other fields, that **never expired**. A hot key meets this at the end of most windows. | A put keeps it. A counter is set with `KEEPTTL`. |
| **Waiting scripts could pass `--max-memory`.** | The holds that a script turns out to name were not counted: up to 1 MB for a call of 300 bytes. With 3,000 such calls a runner of 4 MiB held 120 MiB. | They count, and a call that outgrows its user's share by half gets `TRYAGAIN`. |
| **`MGET` gave a script empty strings.** | Past 64 KiB a draft stops copying values into a reply, which no client would see. A script saw it. | The script is aborted. |

The differential fuzzer could not have found the second, since it cannot aim at one millisecond. `FuzzCalls` could not have found the first, since it does not lower rights.

## What held

Tried:

- A script that leaves something for the next user's: 14 ways to change the globals, the libraries or the strings' metatable.
- Replies that imitate the store's own errors, hold line ends, or are nested without end.
- Values that might point into the interpreter's buffers, and extreme expiries.

Only read and argued:

- Two runs of one call share an identity and at least one key, so one takes effect, in one order everywhere.
- A digest covers blind adds, expiry, holds that are named, and a key that was made again. It does not depend on what a replica has swept.
- Adds and reads still commute on a key of any type, since neither stores an opaque value.
- A client cannot send a commit, and every key of a command on values is among those whose rights are checked.
- An opaque value has one encoding in changes, sieves, loading and export.

## Left alone

- A key of database 0 that starts with the bytes `\xff\x00db` and a number is a key of that database. Rights are judged after the prefix, so this gains nothing. Databases do not separate users.
- On the native protocol, a watch shows a digest that is made with the table's secret seed. xxh3 is no cryptographic hash. We did not try to recover the seed.
- The refusal of keys that hold over 512 KiB is not checked by its commit. So a pipeline at a replica that deletes those keys and then runs a script may still get it.
- The last millisecond is kept also where an expiry is *set* to the present one, by `GETEX` or by `SET` of a string.
