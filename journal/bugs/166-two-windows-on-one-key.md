# Two windows on one key

**How it showed.** `TH.ALL` with "20 a day" and "10 a second" on one key granted 55 in ten seconds.

**The cause.** A key holds one window. The second check gave it its own period, so the day's count ended every second.

**The mend.** `TH.ALL` answers `ERR`, and changes nothing, if two checks give one key different periods, or one bucket
different rates. The state machine says so, and not the validation, so the Envoy service goes on to judge each limit by itself.

**Test.** `quota.TestChecksOnOneKeyMustAgreeOnItsRate`.

**The cost.** Such a command, which never worked, now fails. Speed was not measured.

**The attack.** Somebody else sent two rates through `TH.ONCE`, `MULTI`, a script and HTTP, with a look as one of them, and with the key spelled in two ways. All were refused.
Envoy's keys have the period in them. Separate commands that give a key different periods still undo each other's count, as a changed period must.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
