# 571. Checks that failed still changed a period

**How it showed.** By reading, and then in a test. A `TH.ALL` got `ERR` because one of its balances does not fit in 64 bits.
A window among its checks had taken the command's shorter period all the same, and so lost the day's count.

**The cause.** Since [165](165-a-raised-limit-locked-its-user-out.md), keys adopt a rate before they are judged, and the overflow is found after that.

**The mend.** The checks are judged on copies. The keys adopt the rates only once the command can no longer fail.

**The test.** `quota.TestChecksThatFailAdoptNoPeriod`, with a planted bug in `rates.patch`.

**The cost.** One more look at each check. Not measured.

**The attack.** Somebody else compared 60,000 random checks under changing rates with the same check in a `TH.ALL`. All agreed.
