# A customer was deleted with usage in no statement

**Found by** an independent check that used accounts as a provider would.

**How it showed.** Suspend, export, delete, as the guide seemed to say. The customer had used 10,000 on its overdraft, and the exports had 1,000.

**The cause.** The open period has no statement, and a deletion asked only for a suspension.

**The mend,** in format 11. The deletion of a customer gets `ERR` while its period has changed a total. It also does if the deletion itself would close a period, since an export just before midnight has not seen that statement. The guide now gives the steps.

**What it costs.** A program that deletes customers must end their period first, which the changelog says. The store does not know whether a statement was ever exported, so one that has been closed and not exported can still be deleted. `TH.PURGE` still discards all.

The case that showed it looks for the guide's old sentence, and holds as soon as that is gone. With that line taken out of the case, the deletion is refused.

**The test** is the story `periods`. Tests and loads that delete a used customer now end its period first.
