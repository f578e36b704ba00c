# 4108. The assumptions, one by one

An independent reading held that seven assumptions show only a limit of the design, and five hold only if service may not wait. The test is this: no program can be right, or every mend breaks another promise. Speed is no reason.
Only the first three rows were built or run. The rest are arguments.

| case | verdict |
|---|---|
| A write that two frozen machines took | Mended, in [4101](bugs/4101-a-proposer-withholds-its-own-vote.md). |
| Several rotten pages in the last write | It does not show with the default flags: [4103](bugs/4103-a-last-write-that-rots.md). |
| An edge is killed with reports | Mended for the process. If the machine is lost in an outage, no majority could have stored them. A reboot could be covered by a disk, and is not. |
| A try after its receipt has ended | It holds for tries without a date, which is all that programs send over Redis and HTTP. A dated form would be a new feature. |
| Followers were promoted | A lease, from them or from a witness, stops a connected majority when that is down (P35). |
| A disk from when the cluster was smaller | Every mend keeps a lone replica down after a power cut (P35, P73). |
| Most clocks move forward in a reboot | Going on from the saved time keeps every key too long after every ordinary power cut (P22), and waiting breaks P97. To do so only for ids and receipts, which may last longer, has not been tried. |
| A snapshot is resumed untold | Larger quorums stop three of five (P35). |
| A slow clock in a bare majority | Waiting for a fourth breaks P35. We keep the side on which nothing ends early. |
| An id outlasts its end after an edge's freeze | Refusing every doubtful repeat breaks P30 with no fault. An error that is not retried still withholds the first reply. |
| An id's fingerprint | A longer one only makes the chance smaller, and the whole command would take up to 64 KiB for each id. That is a cost, and no proof. Nothing was built. |
| A bit flips on its way | It holds before the first checksum and after the last. Sums that cover a command's stay in an edge have not been tried. |
