# 1131. A rehearsal of power cuts did not wait for its victims

**How it showed.** Found by a run of `scripts/power-cuts rehearse` on a crowded machine. It said that no power cut had followed an aim, and then that the replicas gave no answer.

**Cause.** The rehearsal killed its victims and slept for half a second. Three of them still held their locks after that, so they counted as running, and were not started again. The store had no part in it.

**Fix.** It waits for each victim's lock, for at most the ten seconds that it allows anything. Every verdict is as before. It has no test but the rehearsal itself, and costs nothing.

**A weakness that stays.** An aim at a catch-up needs the peers to use up their logs while the victim is away, which is about 11 s. Each keeps about 7 MB, and a command takes about 43 bytes, so the cluster must really answer over 15,000 commands a second. At 13,000, five such aims missed, and the run that had three of them still passed. Look for `hit catch-up` in the verdict.
