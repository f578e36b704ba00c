# The vote is the question for the time

## The problem

A command ran at its batch's stamp, whenever it was chosen. Two wrong answers followed.

- A write whose batch was held up made a key that nobody could see until part of its life had gone. With one
  replica's links stalled for half a second, a key of 400 ms lived 300 on real processes.
- A machine that woke from a freeze stamped by its old time. Commands that set an end first asked a majority
  for the time ([822](bugs/822-a-frozen-machine-asks-for-the-time.md)), but reads, additions and debits did not, and
  found keys that had ended.

The question cost a round trip for every limit, hold, id and script, and did nothing for a batch that was held up after it.

## What was chosen

[The protocol](../docs/internals/protocol.md#late-batches) has the rules. A late batch gets no clean votes. An extension
carries a time, and whatever it does not pick runs at that time if its batch is late. An extension already told picks
from the rest, so it needed no list of restamped commands, and the cover and the logged votes did not change.

| | before | now |
|---|---|---|
| a limit, hold or id, with no collision | 4 delays | 2 |
| the same in a collision | 6 | 4 |
| a plain command in a bare majority | 3, or 2 at the coordinator | 4 |
| a limit in a bare majority | 5, or 4 at the coordinator | 4 |
| a maybe chosen command after an election of over 30 ms | | 2 more, for its proposer's word |
| the key of 400 ms, in ten runs on real processes | about 300 ms | 405 to 411 |

The delays are counted, not timed. A message of votes is 8 bytes longer, and an extension about 12.

## Options that lost

| option | why not |
|---|---|
| Ask for the time before every command | It adds a round trip to reads, and does not help a batch that is held up afterwards. |
| Drop a late batch, and propose it again | It may have been answered, it reorders a pipeline, and a slow link would never get a command through. |
| One time for a whole batch, by how many votes were late | A command that collided has fresh unclean votes. It can be overtaken, and then placed on a third vote that was held up. |
| Keep a stamp on two clean votes | Two machines that were frozen together bear each other out. |
| Build no extension while any command is undecided | Under load there is always one: the coordinator has the proposer's vote and its own a delay before the third. Cutting each vote log at its first undecided vote needs no such wait. |
| A fixed tolerance of 30 ms | Replicas that are 30 ms apart would lose the fast path, and no script that uses the time could commit. |
| Let every replica learn fast | Then nobody can say that a command was not answered. The others gained nothing by it: a command that conflicts waits for the settlement anyway. |
| Confirm by the voters' view of the cluster's time | A voter that has lost its majority has none, and that is just the one that knows of a freeze. Votes carry what the machine itself vouches for, and only the coordinator needs the cluster's time. |

Abstentions saved a bare majority the wait for votes. An abstention is no evidence of the time, so they are left to format 7.

## What the model found

`spec/stamps.pml` broke the first design twice, within seconds.

1. A frozen coordinator placed a fresh command and an old one in one extension, at its own old time, which two frozen
   voters confirmed. So an extension's time is at least every stamp that its coordinator has seen.
2. "Four clean votes, so keep the stamp" looked free. But the proposer may have given that command up to an earlier
   coordinator, which then let another overtake it. The short cut is gone: a late command always needs the word.

With clocks and bases that moved in steps of their own, five replicas ran out of 5 GB at 71 million states. Moving them
only when a replica votes, and forgetting what can no longer matter, left 1.2 million.

## What the tests found

- Held to the new oracle, format 7 fails 42 of the first 100 seeds for a command that was overtaken, and the trials with freezes for a read.
- A script's call is dated once. After a freeze its second run still had the old date, and found an id that had ended.
  The runner now adds a leap between two runs to the date's doubt.
- Counting durable votes only for a replica's own batches looked like a saving. The watch on a slow coordinator needs them all.
- Running every timeless commit at its batch's time would fail the commit behind it in the same round, if that used the time.
  It moves only when its draft is over 30 ms old.
- The oracle first failed a lone replica whose clock went back in a reboot. There the cluster's time itself goes back to the
  agreed clock, so a command is now held to no more than that time.
- Two planted bugs had been caught only by where a random rehearsal fell, and one of those only because a rehearsal did not know
  that its cluster's time was allowed to lead. Each now has a test that aims at it.

## What is left

- [A late stamp is kept when its proposer is gone](1301-the-stamp-that-nobody-can-vouch-for.md).
- A script that uses the time cannot be moved, so it runs again. At a replica whose messages are always over 100 ms later than
  the others', it never succeeds. Drafting it ahead by the measured delay would mend that, at the risk of a time from the future.
- A try of `TH.ONCE` that a replica dated itself is refused if its id ended while its batch was late. The log cannot tell a slow
  link from a freeze. Before, a try that was stranded got the first reply.
