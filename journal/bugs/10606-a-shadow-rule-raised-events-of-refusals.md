# A rule in shadow mode raised events of refusals

**Found by** an independent check of the clients and connectors: [9815](9815-three-open-faults-of-edited-and-shadow-rules.md). It is K112, which is now left only for budgets.

**How it showed.** All of 20 requests were admitted, and the feed had a `limited` event.

**The cause.** To the store, a shadow rule's check was an ordinary one.

**The mend.** The hits of a rate limit in shadow mode are now a `TH.ALL` of a charge that always has room and a look, as [a raise](9417-an-edit-raised-events-of-no-refusal.md) is. The look refuses, and looks raise no events. The counts and Envoy's answers are the same. It needs no format, which 9815 had thought it would.

**What it costs.** Such a check is two ops on its key. Its tenant's metrics still count the refusal, and no longer name the key.

**What is left.** No debit always has room, so a budget needs a flag after all. An edge would have to leave that out for each group that is not in format 11, and the Envoy service knows no group's format. A look before the debit would only make the event rarer, and do nothing for a budget that is always charged. Neither was built. A report that overdraws its key raises its event under any rule, as the guide to events says.

**The test** is `envoy.TestARateLimitThatCannotRefuseRaisesNoRefusal`.
