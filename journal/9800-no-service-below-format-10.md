# Format 11, and no service below format 10

## The problem

Independent checks of 0.4 found five faults that exist only beside 0.3, or in format 9. Replicas of the two releases differ over a lapsed hold on a long key, a lapse raises no event, a refund runs after its `ERR`, and an edge that is rolled back charges twice.
A logged command must keep its meaning, so no later release can mend them. And many mends of this release change what commands do, so they need a format.

## The options

| option | verdict |
|---|---|
| One format for each mend | Each would need its own activation, fixtures and seeds. |
| One format, and go on serving 9 | Three meanings to admit, and 0.5 would have to be tested beside 0.3 as well. The five faults stay within reach. |
| **One format, and only recover 9** | Chosen. It is [what 0.4 did with 7 and 8](5050-no-service-in-old-formats.md), and took one constant and four conditions. |

This mends neither 0.3 nor 0.4. It puts those faults out of reach for whoever runs 0.5, and a user of 0.3 gets a safe way: stop all, start 0.5, and activate.

## Decisions on the way

- **Edges and Go clients of 0.3 are still taken.** The Go client is inside other people's programs, and nothing in the five faults needs it refused.
- **An edge or a Go client of 0.5 uses no replica that serves format 9,** so the known issue about overloaded replicas of 0.3 can no longer happen, and its test is gone.
- **The check for an earlier release named format 10.** Unchanged, 0.5 would have gone on voting in format 9 beside a 0.4 that takes commands. It now compares with this release's newest format.
- **Folders of 0.3 can still differ** over that lapsed hold, if some replicas had saved its event before the stop. That entry stays among the known issues.

## What was recorded

The released 0.4 made 700 random histories, a backup, and five folders that were killed under load. The first set of folders was of no use: two of them knew every acknowledged add by themselves, so they could not have shown a lost vote.

A wrong guess: that the stored export could be compared whole, as for earlier formats. A call lapses after a minute, and a level that is not set ends within a month. Those rows are now compared only in the export of the stored file, which goes by the file's own time.

The load of the upgrade test now has accounts, with a call that is open across every restart. The check from outside used to leave accounts, refunds and edited rules out of its round with two releases, and now has them all.
