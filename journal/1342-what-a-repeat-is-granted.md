# 1342. What a repeat is granted, and a throttle's new rate

Three wrong answers, each mended in format 8.

**A repeat for more.** A reserve of 1,000,000 on a balance of 90 was granted if an open hold had its name. It is now granted only for as much as the hold has, and changes nothing either way.
Raising the hold was the other choice. But then a refusal and a grant of one command would mean different things from one try to the next, and that is the work of a command of its own.

**A repeated `TH.ALL`.** Its reserve was recognised, and its limits were charged again. The third try of one request was refused while its hold stayed open. If it has reserves and all are repeats, the command is now a repeat as a whole.
We did not store its first reply, which would take room for every hold. So it shows the keys as they are now. If only some reserves are repeats, it is a new command: it may well be another request that shares one hold.

In a full store a repeat goes to a runner, whose commit leaves it out. A reply that says what is left in a bucket must leave its time there, so the commit has a look at each bucket in its place. Looks need no room.

**`CL.THROTTLE`.** It stored only the time at which its bucket is full, as redis-cell does. With 3 of 20 tokens used at 20 a day, a rate of 2,000 a day read that time as 300 tokens, and locked the user out for 3.4 hours. It now stores its rate, and shares `TH.TAKE`'s rule for a change.
A bucket that format 7 wrote has no rate until its first grant in format 8, so a change before then still carries the time over.

**The guide.** Its monthly allowance told gateways to `SET .. NX`, which their role forbids. An admin's job does that now, and the page's examples run under the two roles that it names.
