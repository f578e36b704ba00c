# 3712. `split` did not see scripts that call `TH.FORGET`

**Who found it.** An independent check of the mends of groups.

**How it showed.** `split --check` said that it would refuse nothing, and such scripts got `CROSSSLOT` from the trial on.

**The cause.** [That refusal](3134-a-script-forgot-an-id-in-the-wrong-group.md) is made while the script runs, and a survey looks only at commands as they come.

**The mend.** A replica counts those calls, and a survey reports the ones that came during it as commands that cross slots.

**The test.** `groups.TestASplitFirstSaysThatScriptsWouldForgetNoIDs`.

**The cost.** None that was measured.
