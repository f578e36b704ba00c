# 1363. One name and one rule for an id

**Two names.** Outside database 0, a pipelined `TH.FORGET` overtook an earlier script that used the same id. A script declares its ids among its keys, which get the database's prefix, and an id has none. So the gate had two queues for it.
The gate cannot tell which declared keys are ids. It could enter a call in both queues, which doubles a call's places. It now leaves the database out of every key's name, which costs one comparison. That orders keys of one name in two
databases, on one connection, which is harmless. Sums and repeated reads already compared whole keys.

**Two rules.** `TH.ONCE .. GET` of a short string worked alone, and failed in a script, or in a transaction that went to a runner. The machine shows a string of up to 40 bytes by itself, and a draft refused every string.
To refuse it alone too would break programs that work. So a draft now asks the machine's rule, `isForRunner`, from format 8 on.

**The trap.** A commit sent only the last value that a script put in a key, since no write depended on an earlier one. Now one does: every replica runs the `TH.ONCE` again from the commit, and would have remembered an empty string.
A value that an id has shown now stays in the commit. It has at most 40 bytes.
