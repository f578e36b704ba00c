# 1971: Backups in S3

A backup could go only to a file or a pipe, so a schedule, retention and an alert were each the operator's own script.

| question | options | chosen |
|---|---|---|
| Who runs the schedule? | The replicas would need to agree who does, would all hold the bucket's key, and have no memory to spare for it. | A process of its own, which keeps no state. |
| Stream, or pass through a file? | A replica does not put off its next checkpoint for a slow reader, so a slow link would fail every backup. A stream also allows no second replica. | A temporary file. It costs room for one backup, and all of the code for files, groups and salvage serves unchanged. |
| Keep by age, or by count? | By age, a clock that jumps or a long outage removes nearly all at the next success. | By count. |
| When is one whole? | A store has several files, and S3 has no rename. | When its `contents.json` exists. |
| The client | AWS's own, or minio-go. | minio-go, which does multipart uploads of a file in one call. |

A backup's name is its time, but never earlier than one that is there. Otherwise, after one backup under a fast clock, `--keep 1` would remove each new one.

It is tested against SeaweedFS 4.18 over plain HTTP, and has not been run against Amazon's service.
