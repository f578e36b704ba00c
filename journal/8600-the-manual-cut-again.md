# The manual, cut again

After [the last cut](7960-a-shorter-manual.md) and the pages on accounts, the users' pages had 54,900 words. The goal was still 35,000, with every reason, limit and step kept, and in plain sentences.
**It is missed: they have 42,600.** These are `wc -w` of the README and of `docs/` without the internals and the benchmarks. About 3,500 of them are the bars and rules of tables.

| option | words | verdict |
|---|---|---|
| Say each thing once. The reference of commands, the guides and the concepts each explained holds, cursors, retries and a full store. Two pages were about tenants. | 12,300, with the next two | Done. |
| Leave out what an error or a log line says when it happens, what the internals already had, and inner workings on which no user can act. | not counted apart | Done. |
| Print only the first paragraph of each command's help on the page of flags, since the runbook has the same advice. `--help` keeps it all. | 550 of those | Done. |
| Shorten the help itself. | | No. It is what an operator has at a terminal, and it was not wordy. |
| Move more to the internals. | 20 | Only one command for developers moved. |
| Drop the generated flags and metrics, and the known issues. | 8,200 | No. That alone would reach the goal, but they are what somebody looks up. |
| Pack the sentences. | | No. Many were unpacked instead, which cost words. |

What is left follows the product. It has two ways to meter, two kinds of hold, three protocols, scripts, groups, splits, followers and 28 alerts. A manual of 35,000 words needs a product with fewer of those.

## The runbook

The last cut kept one section for each cause. But somebody who is paged knows only the alert's name, and had to find it inside a section of up to 400 words.
Now each alert links to an entry of one or two sentences, which leads to a shared procedure where there is one. A test holds the alerts and the entries to one each.

## Numbers for the known issues

Tests named an issue by its whole title, so no title could be made plainer without editing Go. They now name a number: K for a defect, L for a stated limit, A for an assumption.
Each list records its next free number, so two changes that add an entry conflict in Git, and do not share one.

Seven of the 67 entries became stated limits, and keep their tests and the promises that they limit. The rule was that the product does what it was designed to do, and a bound or a proof says why.
Three more were proposed, and stay defects, since each breaks a promise and a better design could keep it: commands that wait for a coordinator, clients that stay with a dead edge, and tenants on shared cores.
