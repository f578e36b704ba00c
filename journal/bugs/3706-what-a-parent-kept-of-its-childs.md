# 3706. What one side of a split kept of the other's

**Who found them.** The first was known from the start. An independent check of the mends of groups found the second.

**`DBSIZE` counted moved keys twice** until they were freed, since it told the size of the table. A replica that may hold another group's keys now counts its own by a scan.
A count for each slot would have cost every write a checksum. `groups.TestAnUnfinishedSplitIsExportedOnceAndKeepsALivingChild` shows it.
The cost: during a split, and for one lap of the sweeper after a start, `DBSIZE` takes as long as a scan inside the replica. It gets an error if that outlasts a listing's limit. That was not measured.

`SCAN` and `TH.LIST IDS` can still repeat a name. Redis's `SCAN` may too, and an id has no key by which one side could disown it. The reference now says so.

**The name of a hold that was open at a split stayed taken** on the side without its keys, where no close comes. `TH.FORGET` answered 1 all the same.
In format 9 such a record counts as absent once all its keys have been released. While they are only frozen, another child may yet need it, so `TH.FORGET` says to wait for the end of the split.
A key of over 255 bytes is not spelled out in the record, so its hold keeps the name until it would have ended, and `TH.FORGET` gets an error.
`groups.TestAHoldThatWasOpenAtASplitIsForgottenOnceItIsClosed` shows it.
