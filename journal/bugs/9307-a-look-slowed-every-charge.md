# One look at an account slowed every charge

**Who found it.** An independent check of the request path.

**How it showed.** One connection to an edge sent 5,000 charges a second to an idle store, and five `TH.ACCOUNT GET` for another customer. Over half of its commands got `TRYAGAIN`.

**The cause.** After a command that an edge cannot chain, the gate gives the next 1,024 a ticket, and keeps each until it is answered. That costs little if it can join those that wait into a transaction. It cannot join commands on accounts, or a client's own transactions, so they went one for each round trip.

**The mend.** A command that can be chained and cannot be joined passes a wary gate too. If it had to wait for its key, it lets its followers go as soon as it is sent.

**Test.** `order.TestCommandsThatCannotBeJoinedTakeNoRoundTripEachBehindALook`.
