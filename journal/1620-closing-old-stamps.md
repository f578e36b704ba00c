# Closing old stamps

## The problem

A and B vote clean on a write and are cut off. C, D and E place a read that misses it. Then A restarts and D and E stop. The
coordinator could not rule out that the write had been answered, so it kept its stamp, and the key lost 300 ms of its life
([1301](1301-the-stamp-that-nobody-can-vouch-for.md)). The first coordinator had held the proof that it was not answered, and threw that away.

## What was chosen

A batch conflicts, in effect, with every batch that its proposer would have found late. The usual argument for the two paths then
shows which old commands can still be chosen fast, and an extension records the result in one number
([the protocol](../docs/internals/protocol.md#late-batches), rules 4 and 5). A batch carries its proposer's distance for that, which takes
no byte under a millisecond. Votes did not change, and a barrier resets the number, so only a cut between barriers stores it.

A stamp is still kept when nobody can tell, but now only ahead of every later command. Then the write took effect at its stamp and
nobody looked, which is a right answer unless the stamp was old from the start. That is the case that 1301 proves. The model and the
simulator now excuse only "it ran before it was proposed", and never "it ran before a command that missed it".

It costs a late batch in an otherwise idle cluster two more delays, for a barrier. Nothing else waits longer.

## Options that lost

| option | why not |
|---|---|
| Voters promise a limit by their clocks | A clock that is an hour fast would promise an hour. Resetting promises at barriers would stall extensions for a round trip after each. |
| Each batch says how long it is good for | A proposer behind a slow link would allow itself the whole delay, which is the loss to be prevented. |
| Go by the conflicting command that went ahead | Nobody remembers it once it is settled, and a hash of its keys is not safe to agree on. |
| Acceptors promise when they accept an extension | They can vote clean between their vote and their acceptance, unseen by its coordinator. |
| No extension while a late command is in doubt | A slow coordinator always has one. |

## Wrong guesses

- Closing by stamps alone looked complete. But a read from a frozen proposer has an old stamp too, closes nothing, and can still miss
  the write. Hence rule 5.
- The barrier that a late batch waits for was first to count by its stamp. A coordinator whose own barrier was held up behind that batch
  could then never propose a fresh one. A pending barrier makes every vote unclean, so it closes all stamps, whatever its own.
- A guess and a later pick in one extension run in the order of their lanes. So a guess holds later commands back for one extension.

## The model

Five replicas now take 12.6 million states and seven minutes, from 1.2 million, since any of them may have voted on an unrelated batch.
One weakening no longer breaks it, even with five: a voter that ignores the times of its base. The code keeps that rule, which costs nothing.
