# 4709. A healer could not reach itself

**Found by** an independent check of the mends of spares. Founders had `:7000` as their own entry in `--peers`. No spare replaced a dead one, and the coordinator logged that the voter `:7000` did not answer.

**Cause.** The healer named the other voters as they name themselves, and itself by its flag.

**Mend.** It names itself by its machine's name, unless another voter has that too.

**Test.** `TestAHealerWhoseFlagHasNoHostGoesByItsMachinesName`. The case that showed it, in network namespaces, now heals. Founders that also share one name are still not healed, which is a known issue. **Cost.** None.
