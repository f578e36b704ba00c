# Format 9 is recorded, and its prices are literals

The state machine's storage is about to be rebuilt, and a log of format 9 must then still replay as it ran.

## The problem

A logged command can carry conditions: "record 2 has paid for 163 bytes already". If it has paid less, the command does nothing.
What a record had paid was worked out from the table's layout. So a record that became one byte smaller turned an acknowledged
add into `TRYAGAIN` in a replay, and no test saw it: the recordings of formats 7 and 8 have no conditional commands, and 9 had none at all.

## Options

| | for | against |
|---|---|---|
| **Prices are literals, and the layout must fit them** | One engine for every format. A smaller record is a gain in memory at once. | Admission goes on counting the old size until a format lowers the price. |
| A table of prices for each format | A new format could lower them. | Nothing needs that yet. It can be added as one of the `rules`. |
| Ignore conditions in a replay | No prices in the format. | Wrong: a command that was refused would run. |
| Keep the old engine for old logs | Nothing to freeze. | Two engines, and a hand-over between them at a barrier. |

Constants that do not compile if a record outgrows its price keep the two apart. The price of a large value was a function of the table's size classes. It is now spelled out beside the others, and a test compares the two for every length.

## The recording

700 histories of 60 steps, made by dab38e5e. Half of the writes rely on exactly what their records have paid, and one in four of those on a byte more.
So a price that falls refuses a command that ran, and one that rises runs a command that was refused. The recording also has the sum of the
writes at each barrier, the digests of 32 chunks, and the pages and cursors of a scan.

Each of the eight literals was raised by one byte, and each failed the recording: at history 0 for a key, and at 194 for a budget's draw, the latest.

## What it does not hold

Its keys have one byte, but for stored strings and lists. Long keys are left to the test of two legal orders, which compares this code with itself.
The size of a key's books, as they are stored, is a price too: a change of their encoding needs a format.
