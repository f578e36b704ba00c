# 3081. TLS hid a deep pipeline

**Who found it.** An independent check of the core, with TLS and faults.

**How it showed.** An edge was paused for 1.5 s with 600 commands in a socket. With TLS all of them got `TRYAGAIN`, and without it none did.

**The cause.** The reader took a read that did not fill its buffer for the end of the input. TLS gives one record at a time, so the pipeline was judged in pieces, none of which was deep.

**The mend.** With TLS it reads on until the buffer is full or nothing more has arrived. A read that takes nothing from the socket no longer puts a command's date in doubt.

**The test.** `resp.TestAPipelineThatHasWaitedIsDeepFromItsFirstCommand`.

**The cost.** One more call of TLS's `Read` for each input, as a rule without a system call. It was not measured.
