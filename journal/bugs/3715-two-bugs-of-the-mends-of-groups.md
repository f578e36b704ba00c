# 3715. Two bugs of the mends of groups

**Who found them.** An independent check of those mends. Neither was released.

**A script was told `ERR`, and its close was charged.** [A moved hold's record counts as absent](3706-what-a-parent-kept-of-its-childs.md), but a draft did not know which slots had been released. So it refused what its commit then ran.
A draft now has those slots, and a commit fails if they were released in between. `groups.TestAHoldThatWasOpenAtASplitIsForgottenOnceItIsClosed` shows it.

**Envoy's reports went to a stray key.** An edge's user got the right to a domain that is kept together. Until its next pong the edge had [a list without that prefix](3704-a-hello-named-other-tenants.md), so it tagged the keys, and the replicas took them.
To send the new list sooner, or to hang up, would not stop the commands that are tagged already. So a screened list now says which prefixes it is good for, and an edge refuses any other domain itself.
`envoy.TestADomainThatMayBeKeptTogetherUnseenGetsNoTag` shows it.

**The cost.** A list must fit 2 KiB for clients of 0.2. A user whose own prefixes would not fit is shown all.

**On the way.** `split --abandon-holds` waited for the holds all the same, for up to `--wait`. It no longer does: `groups.TestASplitStrandsNoHoldThatSpansSlots`.

## Three smaller ones, from the same check

- **A count of millions of keys in a split held up other users' listings** for ten seconds, and then failed. A group of over 250,000 records now refuses at once, which is a known issue: `groups.TestALargeGroupIsCountedInASplit`.
- **Any new prefix of its user stopped an edge of 0.2** until all groups had read it, since the user's prefixes were part of the list. Such a client is now sent none of them: `native.TestATenantIsToldNoOtherTenantsPrefix`. It can still tag a domain in the moment after its user gains one of `--together`.
- **A trial went on refusing scripts that call `TH.FORGET`** for its whole length. It now ends at the next look. Only the first case shows that; it has no test of its own.
