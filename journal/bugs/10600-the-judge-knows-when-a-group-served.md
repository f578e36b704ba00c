# The judge of accounts let an outage precede any command

**Found by** its own test. [9818](9818-the-judge-accepts-a-late-lapse.md) has how it showed, and the cause: it accepted a call that never lapses.

**The mend.** The judge now works out when a customer's group has surely served: between two of its writes of which the second was answered within a second of the first being sent, with none lost, refused or slow meanwhile. A call may be postponed by the rest of its life, and by five seconds more. That much is for an election, in which writes that meet no others are answered and the agreed clock stands still.

The idea in 9818 was to go by the whole record. That is unsound with groups: a record does not say which group has a customer, and a group that is down while nobody asks it leaves no sign.

**What it costs.** Nothing in the store. A customer with less than a write a second is judged as loosely as before, since its record looks just like that of one whose group was out between its commands. Any busy customer shows a fault that is in the rules.

**The test** is `check.TestOnlyAnOutageExplainsACallThatDoesNotLapse`.

A round of 62 faults with 41 customers raised no false alarm. It found [10602](10602-the-judge-gave-up-before-an-outage.md).
