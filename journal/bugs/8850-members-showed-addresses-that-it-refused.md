# 8850. `members` showed addresses that `members set` refused

**How it showed.** Founders had `--peers :7001,:7002,:7003`. `members` listed those entries, and `members set` said that the voter `:7001` does not answer. This was the known issue K16.

**The cause.** A change of voters finds each process by the address that it has for itself, which has its machine's name. The list came from one replica's flags.

| option | verdict |
|---|---|
| `members set` fills in the name of the machine that it asks | Not built. With `:7000,b:7000` on one machine and `a:7000,:7000` on another, the list and the change can go to different machines, and the wrong one would stay a voter. |
| **`members` shows each founder's own address** | Chosen. For a founder that was not asked, an entry without a host gets the host of the voter that lists it. |

**What stays.** A founder that calls itself `b:7000`, and is `10.0.0.2:7000` to the others, is shown by its own name only if `--http` lists it. The refusal now says so, and so does K15, which has the same cause.

**Tests.** `status.TestFoundersWithoutHostsAreShownAsAChangeOfVotersTakesThem`. Three real founders without hosts, in a network namespace, took the list that `members` had printed.

## Small mends beside it

The last row of [8620](../8620-a-new-reader-tries-the-manual.md) is mended. Every error about a file of tiers, users or settings names a no-break space, a tab or a Markdown fence in it. A syntax error alone would not do, since a no-break space often gives valid YAML of another shape.
`accounts show` and the status page write `from` as a date. JSON keeps the milliseconds.

## Known issues that were read, and left

| issue | why no small mend is safe |
|---|---|
| K13, K15 | Founders would have to learn each other's names before the first change of voters. |
| K30 | At its first command, a pipeline looks like a gateway whose backlog grows in the stall. That one must be refused, or it holds up its keys in other groups. |
| K40 | `init` does not know Envoy's domains. To refuse what looks like `shop:account=` would also refuse plain keys of that shape, and the flags of stores that already have such a prefix. |
| K42 | A withdrawal has no key, so it needs every group. To give it one changes a replicated command. |
| K43 | A survey sees a script at the replicas, after its keys have been declared for it. A report would need word from the edges. |
