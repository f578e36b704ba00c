# Holds in other databases

**How it showed.** `TH.LIST HOLDS acme:` and `TH.PURGE HOLDS acme:` missed a hold on `acme:budget` in database 1.

**The cause.** The prefix was compared with the key as it is stored, which begins with its database.

**The mend.** It is compared with the name within the database. `TH.LIST` shows that name, and any database but 0 as a fifth field.

**Test.** `resp.TestAPrefixFindsHoldsInEveryDatabase`.

**The cost.** Such an item has five fields.

**The attack.** Somebody else listed and purged holds in three databases, at an edge and at a replica, with the longest names and with prefixes that are not text. All was right.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
