# 4504. The proofs of the front ends, checked

Each case was said to have no mend. Three of the proofs had a gap, and those parts are mended: [4500](4500-a-full-store-and-an-outage-lost-a-report.md), [4505](4505-a-stalled-writer-of-anothers-file.md) and [4506](4506-a-stranger-behind-an-old-edge.md).
The following were put among the assumptions. [Four were taken back](#four-that-were-taken-back), and are known issues again.

## A secret whose writer has died

A writer dies after 16 characters, or `printf %s` writes a whole secret of those 16. Both leave the same bytes, after the same calls as the kernel reports them: an open, a write and a close. The second must log in.
To require a line break, even only where the earlier file had one, would refuse a lawful rotation and so keep a withdrawn secret in force.

## A users file that ends with a user without prefixes

[3902](3902-whole-users-files-stopped-an-upgrade.md) has the proof. Such a file follows the manual of 0.2, and **it no longer starts a process.** The changelog has the line to add.
A replica could remember the file that it last ran with, but 0.2 stored none, and an edge has no folder. To take the file until format 9 is activated would leave every key to half a file for that long, against P79.

## Reports that were charged by hand

An operator's debit has the same bytes as any other debit of that amount. So the next edge sees the same whether or not the report has been paid, and must charge it in only one case.
Not to log the sums would leave no record when a pod is replaced. The operator's word is to delete the file, and the line in the log now says so (`envoy.TestAReportThatWasChargedByHandIsNotChargedAgain`).

## Reports without room, or in doubt for long

[3910](3910-what-no-front-end-can-tell.md#a-report-that-is-given-up) has both proofs. More memory, or a longer life for sessions, only moves the limit.

## Edges that announce different addresses behind one

[3910](3910-what-no-front-end-can-tell.md) overlooked that edges could agree, through the cluster, to give each client's address one answer.
That fails too: two clients on separate networks can have the same private address, and each reach only its own edge. Together they send just what one client behind a balancer does.

## A loader that sends at its own pace

Take a connection that sends at an even rate through a stall, and names no deadline. If it is a loader, all must be served however late. If it is a gateway whose callers have given up, serving all keeps its later requests late, against P56 and P106.
The bytes and their times are the same. A refusal is the safer side, since it charges nothing and the client is told.

## A gateway that looks like a loader

This is the same pair from the other side. A gateway gives up without a word, and its retries are commands like any other, so a loader could send the same bytes at the same times. Only refusals end the storm, and P59 forbids them for that loader.

## A loader's id that waits five seconds

[864](864-three-limits-that-stay.md#a-loaders-id-that-waits-five-seconds) has the proof.

## A first login in a flood of handshakes

A credential comes only after the handshake. Until then a new address sends what each of the flood's does, so whatever the order, the one that is served last may be the real one.

## One that is no proof

[907](907-a-crowd-left-no-room-for-short-replies.md) shows that of enough users who acknowledge nothing, one must be refused. But a replica could set room aside for each user in its file, and refuse a file that has too many. That was not built, so it stays a known issue.

## Four that were taken back

An independent check found that these arguments above are no proofs. Each case is a known issue again, with its test that is expected to fail.

- **The gateway that looks like a loader.** One of the pair must suffer, but this keeps the wrong side. Ending a storm is a requirement, and P59 is only our own promise.
- **Reports that were charged by hand.** It rests on today's design, in which the operator's debit has no name. The log could give each sum an id, for both the operator and the next edge to use.
- **The loader's id.** Some limit is needed, but five seconds is a choice of cost.
- **The loader at its own pace.** It shows that some loaders must be refused, and not which.

**The figure is 100,000 a second.** The code has two. By `admit.loaderGap`, a connection under 100,000 can be taken for a gateway, and that verdict comes first. By `admit.batchGap`, a backlog that came at under 10,000 is not deep in any case.
P59 excepts only the second. Its row stays as it is, and the loaders between the two are the known issue.
