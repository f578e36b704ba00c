# 264. A half-close could be forgotten

**How it showed.** Found by reading, and then shown by a test. A client's last bytes and its half-close arrive
just after a read has found the socket empty. The bytes are read, and the connection never ends.

**The cause.** After an empty read the connection forgot that it had been told of an end, since that must have
been a false alarm. But the loop may have told it of a real one in between, and the kernel says so only once.

**The mend.** The end is forgotten before the read, and remembered again unless the read belies it.

**The test.** `poll.TestAnEndThatComesDuringARead`.

**The cost.** One atomic swap for each read. Not measured.

**The attack.** Somebody else half-closed 16,000 connections within 100 µs of their last bytes, which ended around the sizes of the buffers. Each got its replies and its end.
