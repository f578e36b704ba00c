# Five choices in building the protocol

The design said what must be true and left open how. These are the choices that shaped `internal/paxos`. They were made by argument, not by measurement; the models in `spec/` and the simulator then checked them.

## Votes are state, not messages

**Problem.** Streams must be gapless across lost connections, a new coordinator must reread them, and a replica voting from disk must send its own again. That is three recovery paths.

**Choice.** One. A message carries a numbered stretch of the stream and the number below which everything is settled. A reader that is behind that number jumps to it; one that sees any other gap asks again. Every replica reads every stream all the time, so a new coordinator has nothing to reread. Acceptances are cumulative and repeated in each heartbeat. No message is ever queued to wait for a sync: each flush sends what the durable state allows.

**Wrong guess.** That trimming a stream from the front is enough. A replica that can hear but not send keeps its own last batch at the front for ever, and the stream grew at the full rate of traffic. Review found it. The live votes are now renumbered.

## A learner needs no era in the vote

An era is a function of the base. A learner counts a vote if its base lies between the learner's last barrier and the learner's base, which is both the era rule and the rule to wait for the base.

## Streams restart at a Join, not at every barrier

**Option that lost.** Discard all streams at every barrier, so that each era is a fresh fast ballot. The rule about superseded incarnations would vanish. But the coordinator could place nothing until the acceptors had applied the barrier and voted again: seven message delays for a conflicting command in place of four, once a second. That is a small stop-and-recover, which the design exists to avoid.

## Learning never changes what was accepted

**Wrong guess.** That applying an extension chosen in ballot c could count as accepting it in c. Say ballot b chose ten extensions, an acceptor holds them with four applied, and then learns the fifth from a peer that saw it chosen in c. Calling that (c, 5) outranks (b, 10) and hides five chosen extensions. So each extension names its own and its predecessor's ballot, and a candidate considers only tails that continue its base.

## Weakened rules are patches, not switches

The simulator must catch weakened rules. Switches for them would put dozens of ways to be wrong into production code. They are source substitutions applied at build time (`internal/sim/mutants`), at the price of a compilation each.
