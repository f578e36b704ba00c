# 1094. A script that ran was answered NOPERM

**How it showed.** The edge's user was lowered to `read` in the replicas' users files, one file after another. Some dozens of scripts in 3,500 got `NOPERM` at their first call, and had written all the same. Found by a tester, on real processes.

**The cause.** A replica lowers a script's rights to its sender's. With nothing left to write, the copy counted as a read, which is not known to its session.
The edge took that copy's reply for the outcome, while another copy ran at a replica with the other file. A script that looks before it writes could have given a false success in the same way.

**The mend.** A numbered script that would become a read is denied. The edge knows that a denial is one replica's word, and waits for the other copies.

**The test.** `auth.TestANumberedCallIsNeverLoweredToARead`, with a planted bug in `fronts.patch`. The tester's case found none that had run in two runs, and 17 without the mend.

**The cost.** If an edge's own user may only read all the keys of a script, `EVAL` through it gets `NOPERM`, even if the script would write nothing. `EVAL_RO` works, and so does `EVAL` for a client whom the edge itself knows as a reader.
A replica copies each script that may write once more, unless the edge's user is an admin.
