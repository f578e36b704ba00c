# 361. A stranger kept long headers unpaid

**How it showed.** Found by reading the mend of [150](150-a-visitors-trace-broke-envoys-connection.md). A block of headers that was
never finished could keep five values of up to 26 KiB each. A stranger pays for 32 KiB of what HPACK keeps.

**The cause.** That mend ended the limit on a block's size, for the headers that we keep as well as for those that we drop.

**The mend.** The values that we keep may have 16 KiB together, as before. A proxy's visitors choose none of them.

**The test.** `rpc.TestABlockOfHeadersKeepsLittle`.

**The cost.** None.

**The attack.** Somebody else left 3,000 strangers' blocks of headers unfinished, in four shapes of about 30 KiB. The edge grew by 86 MiB, and went on answering.
