# 3082. A hot key's transactions got nothing through

**Who found it.** An independent check of clients.

**How it showed.** One connection sent 1,500 transactions a second on one sorted set, through an edge that could run about 300. After a second none ran, and the replies came ever later.

**The cause.** The gate releases such transactions one at a time. Each was past its deadline, and its refusal took a turn of the backend. Those came at 900 a second, so the line only grew.

**A wrong guess.** Refusing them in the front end while the user counts as overloaded changed nothing. With one command at a time in its queue, the backend does not seem to call that an overload.

**The mend.** When the backend refuses a command that had waited in the gate, the connection itself refuses the older half of those that still wait. A patient pipeline is left alone.
Of the 6,000 transactions of four seconds, 712 then ran, against none, and no reply took over a second.

**The test.** `resp.TestALateLineOnOneKeyIsNotRefusedARoundTripAtATime`.

**The cost.** After one such refusal, commands that have waited for half as long are refused too, though they might have run.
