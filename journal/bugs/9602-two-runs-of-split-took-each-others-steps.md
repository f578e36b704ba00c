# Two runs of `split` took each other's steps for their own

**Who found it.** Two independent checks, of features that had not been tried together and of the operator's tools.

**How it showed.** A `--check` beside `split --together shop:` replaced the prefixes for good, and the split succeeded. And a split for one tenant finished a rival's split for another, and said that it was done.

**The cause.** Each step followed the newest version that the run had seen, whoever had made it. After any error, a run went on if anybody's slots were ceded.

**The mend.** A run remembers the version that it has judged or made. Each step follows that, and a survey counts only if that is still in force at its end. After an error, a run undoes only its own steps, and goes on only if the cede is the one that it asked for. `--check` is refused while another run has begun, since its own first step would stop that one.

**What it costs.** A `--check` that was killed needs `--undo` before the next. A plain `split` still takes over from a run that has ceded nothing, which then fails.

**The tests.** `groups.TestACheckLeavesARunningSplitItsPrefixes` and `TestASplitDoesNotTakeARivalsForItsOwn`.
