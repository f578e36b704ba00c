# What a session's reply costs

**Problem.** Sessions took 8 to 15% of the executor's time on simple loads, and edges now number nearly every command.

**Roofline.** To copy a short reply, set two bits and test one for each predecessor: about 15 ns.

## Options

| | |
|---|---|
| one ring of bytes for each session | The plan. Not built: admission prices and limits a session by its pages of 16 numbers, and one number that is not acknowledged would pin the ring. |
| **keep the pages, and take out what they did needlessly** | Four changes, measured only together. |

- Logs of four sizes go round. Only the smallest did, so replies of 60 bytes made garbage for every page.
- An acknowledgement in a busy session does not read the log of the page that it ends in. That was 15% of the time.
- A predecessor's page is found by its distance, with no search.
- A sequence lasts for a job, and not for a group of commands. So the slack of logs, which is local, no longer matches 0.3's.

| `BenchmarkOutcome`, ns a command, each with a predecessor | before | after |
|---|---|---|
| packs of 12, replies of 9 bytes | 95 | 62 |
| packs of 64, 9 bytes | 68 | 54 |
| packs of 12, 60 bytes | 201 | 94 |
| packs of 64, 60 bytes | 152 | 80 |

These are single runs on a busy machine. Three more pairs on a shared core had the same ratios, to about a fifth.

## What stands in the way

That is over three times the roofline. A third is the adding of a reply, and most of the rest is paid once a page: its checks, its counts and its log. Pages of 64 numbers would spread that, but change what admission counts.
