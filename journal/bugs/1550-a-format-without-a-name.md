# A label with the cluster's format and without its name

## The problem

In seed 7987 seven founders lose power just after the first Join, and the bare majority 1, 4, 5 and 6 never serves.
Replica 6 and the other three never count each other as connected. Nothing is lost or answered wrongly.

The first guess was the cluster's name, and the second the terms, since replica 6 had the shorter base. Both were wrong:
all four bore the same incomplete name, and every beacon that was heard was believed. No beacon of replica 6 was heard at all.

`init` labels a folder with the oldest format, and the first Join decides on the newest. The label is raised before any further disk work,
and gets the name in a later write, once the Join has been applied. Replica 6 lost power in between, and came back in format 8 with no name.
The other three were in format 7 with no name, and `hearFormat` dropped a nameless frame of a higher format. They could get a name only from a Join, and the Join needed replica 6.

Version 0.1 has the same lines but only one format, so it cannot meet this.

## The options

| option | why not |
|---|---|
| Write the name and the format together | A founder that took its name from a peer has the format before it has applied the Join. Saving that name would let the next start skip the checks in `considerName`. |
| Read such frames, and leave the label | The sender may hold votes on batches of format 8, which would reach a log that is labelled 7. |
| Have nameless founders send the oldest format | The same, and a restored founder's state is in the newer one. |
| **Follow the format of a founder with the same incomplete name** | Chosen. |

A backup that was restored by mistake, or into another format, gives another name, so it still decides nothing. Nor does a format that this release lacks, and a blank replica follows nobody.

The price: all clusters of one size that begin empty have the same incomplete name. So a folder in just this state, left over from an earlier cluster, raises new founders to format 8.
That matters only if some of them run 0.1, which then ignores the others or stops, with its folder good. This is reasoned, not tested.

## The checks

`TestAnyMajorityServesAfterAPowerCutAtEveryDiskOperationOfAFounding` failed at operation 53 of replica 0, with only three replicas, and passes now. So does the seed.

Of 1,000 plain seeds that were compared one by one, the new line raised a format in two. Those two reached other counts of rare paths, and the other 998 the same.
