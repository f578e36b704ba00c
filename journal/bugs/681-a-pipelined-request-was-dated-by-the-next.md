# A request in an HTTP pipeline was dated by the next

**How it showed.** In an attack on [472](472-a-short-pause-charged-twice.md). Two requests came together, and the first was held up, as in an outage. A third came
meanwhile. The second then had the third's date, so its `Idempotency-Key` would charge again if that had ended in between.

**The cause.** A request was dated by the socket's last read. But `net/http` reads one byte ahead during every request, even while it has others in its buffer.

**The mend.** That read dates nothing. With TLS the reads are told apart above the decryption, where their size still shows.

**Test.** `limit.TestARequestInAPipelineIsNotDatedByTheNext`, with a planted bug in `repeats.patch`.

**The cost.** A request that waits for five seconds behind others on its connection now always gets `TRYAGAIN` if it has a key. Speed was not measured.

**The attack.** Somebody else went through the ways in which `net/http` and TLS read ahead, by reading only, and found none that dates a request too late.
