# Slow round trips stopped every command

**How it showed.** In an attack on [the new time](137-a-minority-of-clocks-ended-keys.md), with 550 ms added to every link. The replicas
heard each other and had a coordinator, but proposed nothing, for as long as the delay lasted.

**The cause.** An echo of a beacon counted only if it was back within a second, and a replica without a majority of echoes proposes no commands.
The limit was meant for beacons that a pause has held up, which tell of the time before it.

**The mend.** Those come all at once, and a slow link's keep coming. So an echo of up to three seconds, after which a command
is given up anyway, counts once such echoes have come for a second. A peer is fresh for a second after an echo arrives.
A clock that is over a second beyond what its peers have shown [never passes for right](410-slow-echoes-let-fast-clocks-ahead.md).

**Tests.** `sim.TestAMajorityAnswersOverRoundTripsOfMoreThanASecond` and `clock.TestSlowEchoesCountUnlessTheyComeInABurst`. The planted bugs are in `clocks.patch`.

**What is left.** A new connection still needs a round trip of under a second. That is a known issue.

**The cost.** When a link becomes that slow, commands still wait about a second. A delay of over a second in one direction puts stamps back by the excess. Speed was not measured.
