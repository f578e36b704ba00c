# 3508: A full store of the first release did not open

**Found by** an independent check of the operator's tools.

**How it showed.** A replica of 0.1 filled the store with holds. Its upgraded peers exited with "raise it", and again at every start. Such a folder or backup did not open either.

**Cause.** 0.2 added 32 bytes to the count of each hold, for the list that reports lapses. Under a small `--max-memory` it also took 3.25 MiB from the keys, for events. Both counted against a state that 0.1 had admitted.

**Mend.** A start, and the watch for a state that has outgrown its bounds, leave those two out. Admission still counts them.

| other option | why not |
|---|---|
| Count as 0.1 does, and offer its room, while format 7 is in force | A replica of 0.2 may be in that cluster too, and would exit for what this release admits. A restore would still not open. |
| Refuse `activate` until the state fits | It needs the first option, and holds back the mends of later formats. |

**Test.** `TestUpgrades` fills stores of 0.1 and of 0.2 with each kind of record. Each must open with the same bounds, in place and from a backup, and go on before and after the activation.

**Cost.** The keys' part of the memory can be passed by those bytes. That happens only to a store that 0.1 filled, or whose bound was lowered to just below its holds, and only until they end.
Such a store, or such a tenant, shows over 100% meanwhile, and gets no room for anything new or larger.
