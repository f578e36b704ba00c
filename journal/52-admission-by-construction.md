# Admission that counts what a command could do

**Problem.** Only a proposer may refuse for lack of room, and at e883ede it judged by what it saw, not by what the command could meet. On real processes:

| attack | why it worked | what it did |
|---|---|---|
| One number for many commands | A command that acknowledged all before it was always let in. | 275 MB of replies in one session, and five dead replicas. |
| One large session, or 1.5 million empty `MULTI`s | Sessions had one pool, and a transaction of reads was a write. | New edges got `OOM` for 19 minutes. |
| Numbers 16 apart | Each takes a page of 528 bytes, and greed was measured in replies. | Running edges fell from 5,010 to 235 answers a second. |
| A `TH.ONCE` id that ends on the way | A live id was taken to run nothing, whatever it wrapped. | 197 MiB on a disk bound of 16. |

Reading the code showed three more. A batch gave up its room when its clients were told `UNKNOWN`, though it could still be applied. Acknowledged replies were not counted in a snapshot, though a checkpoint between barriers saves them. And a record that had ended counted as present on a replica that had not swept it, while others had given its room away.

## Records

Every command is counted at the most that it could add, from admission until it is applied. What a full store does with a repeated id had three options.

| option | against it |
|---|---|
| Refuse unless the wrapped command's records all exist. | The retry of a settled reservation gets `OOM`, "did not run", about a command that ran. |
| Propose a form that only repeats and never runs. | It is another command to a session, so a hedged copy could run beside it. |
| **Take it up to a second limit**, if its fingerprint matches and the id is alive at the batch's stamp. | Half of the margin. |

Ended records share that second limit. Only a command that races a barrier can move the store toward it.

## Sessions

**Whose is a session?** We first meant each front end to stamp its user into the id. That breaks exactly-once: a Go client's copies go through different edges, or meet a users file in the middle of a change, and would become different sessions. So the client writes its owner, and front ends only check. The id stays 12 bytes: a birth needs 43 bits of its 48, which leaves a marker, 20 bits of owner and 32 random ones. Two sessions of one user that are born in the same millisecond collide once in 4 billion times. Unmarked ids keep their old meaning and have one share together, so old clients and old backups work.

**How large is a share?** Equal parts need the number of users, which replicas do not agree on and which wastes the room on the idle. We took the rule that switches use for shared packet buffers (Choudhury and Hahne's dynamic threshold): hold no more than is left free. k hostile users leave 2^-k of the room, which at the default bounds is 94 KB after ten. They cannot pass the bound.

**What the other proposers do** is unseen, so each counts its own commands in flight five times. Without that, one user took the whole pool at the least bounds.

**Getting out.** Acknowledgements ride on commands, and the old exception for them was the first hole above. Now a refused command's acknowledgement is proposed alone, and stores nothing. An edge gives a refused command a new number if no copy can run, since the old one would hold back the acknowledgements of all its other clients.

**A reused number** still runs, for the reason in [journal 13](13-making-commands-commute.md). A page is searched from end to end, so a proposer allows it 64 outcomes.

## Cost

Admitting an edge's debit takes 37 ns where it took 23, on the one replica that proposes it. Applying it is no slower (290 and 278 ns before, 231 and 203 after, on a busy machine). Counting memory and snapshot apart, and a page once for each run of numbers, made the estimates tighter. At a `--max-disk` of 16 MiB, five replicas behind an edge answered all of 60,000 commands a second, where they had refused two thirds.

## What remains

- The counting takes a proposer to have applied about what the others have. Its claim ends when it has applied a command itself, not when all have. Holding it until the command is settled would close that gap, and stop commuting commands within milliseconds of losing the coordinator.
- The sessions' part can be passed if several users flood while proposers are cut off with commands in flight, by no more than those commands. [Entry 65](65-a-lowered-bound-and-unseen-commands.md) keeps room for both of these.
- A user with all of another's rights can use that one's share, because that is all that marks an edge.
- Keys, holds and ids have one pool for all users.
