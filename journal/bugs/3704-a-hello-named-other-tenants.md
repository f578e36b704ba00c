# 3704. A hello named other tenants

**Who found it.** An independent check of the mends.

**How it showed.** A reader of one prefix said hello as a Go client does, and was sent the whole list of `--together`.

**The cause.** A client needs the list to find a key's slot, and all were sent the same.

**The mend.** A client is sent only the prefixes that its user's keys can have, and a mark for the rest. New rights bring a new list with the next pong.
Groups may then show one user different parts, so a router takes all that it has been shown. It still refuses two lists that cannot be parts of one.

Edges do this at once. Replicas wait for format 9, since a router of 0.2 refuses groups whose lists differ, and they would all through a rolling upgrade.
Hashes in place of the hidden prefixes would have kept the comparison exact, but names of tenants are easy to guess.

**The tests.** `native.TestATenantIsToldNoOtherTenantsPrefix`, `slot.TestGroupsMayShowAUserDifferentPartsOfOneListOfPrefixes`.

**The cost.** An edge or Go client of 0.2 whose user has prefixes, and which is connected to the groups themselves, refuses commands while only some groups are in format 9, or their users files give it different prefixes.
