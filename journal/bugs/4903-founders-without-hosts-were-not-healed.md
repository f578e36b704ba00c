# 4903. Founders without hosts were not healed

**Found by** an independent check of the mends of spares. [4709](4709-a-healer-could-not-reach-itself.md) had left it open.

**How it showed.** Founders on one machine had `--peers :7001,:7002,:7003`. No spare replaced a dead one.

**Cause.** The healer invited a voter as `:7002`. That is not its own name, which has the machine's. And it is in its flags, so the voter did not take it for a wrong name either, and never answered.

**Mend.** A founder also answers a plan that has its own flag's entry in its place.

**Test.** `replica.TestAFounderWhoseFlagHasNoHostAnswersAHealerThatCallsItSo`. Real processes in a network namespace healed with the mend, whether the coordinator or another was killed, and not without it. **Cost.** None.

**What was wrong first.** An independent check of the mend restarted a second voter during the healing. That kept its place as `:7004`, did not know itself by that, and came back as a follower.
A healing now waits for such a voter, or for a spare for it too: `TestAHealingKeepsNoPlaceUnderAnAddressWithoutAHost`.

**What stays.** Founders on several machines of one name, which leave out their own hosts, all call themselves the same, and no roster can list them. `TestFoundersWithOneNameCanBeToldApartInAPlan` is expected to fail. No mend was built.
