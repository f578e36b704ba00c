# Making commands really commute

**Problem.** Replicas apply commuting commands in different orders, and sweep at different times. Any trace of either in a reply or a digest stops a replica. These are the places where the obvious code leaves one.

| the obvious code | what goes wrong | what we do |
|---|---|---|
| An add records its time. | The key's time passes a hold's deadline without the hold having lapsed, and a replica that loads the snapshot disagrees about the balance. | Only writes record a time. |
| A counter at zero is removed. | From 1, adding −1 then +1 loses the key's expiry and holds; the other order keeps them. | It stays. |
| A removed key leaves nothing. | One command sees a window end; the next, with a slower stamp, starts that window afresh. | Its time stays until the agreed clock passes it. |
| Looking at a bucket is a read. | Its answer moves with time, and a slower stamp then contradicts it. | It is a write. Only `TH.DEBIT` of 0 is a read. |
| An acknowledgement refuses older numbers. | An abandoned command runs only where it came first. | The floor rises at barriers. |
| Duplicates are looked for first. | Two copies of an add, stamped either side of a deadline, get replies that depend on their order. | The deadline is tested first. |
| A number names a command. | A faulty client gives one number to commands on two keys, and each replica runs whichever it meets first. | A command is its number and its hash. Both run. |
| A session from the future is refused only if unknown. | Whether it is known depends on the order. | It is always refused. |

Hashing a numbered command costs about 30 ns and 8 bytes. The alternative, making the number a second key in conflict detection, would have doubled that work for all traffic through edges; we did not build it.

A barrier does no work. Floors rise and idle sessions end when they are next looked at, by the rule that keys follow: what ended by the agreed clock is absent.

**Checks.** One test swaps random pairs after random pasts, with one side sweeping, and compares replies, later replies and digests. Another runs a history on a replica that never cleans up and on one that sweeps, captures lazily, gives up and restarts from its snapshots. The first passed 300,000 cases and the second 7,500 histories.

We then planted 17 bugs by hand, including six of the eight rows above. The tests caught 14 at once. Two of the rest needed several holds on one key, which the random histories seldom made: sweeping holds by a command's stamp, and not loading a hold that had just lapsed. A third of the histories now dwell on holds, and both are caught. The last, saving a time that the clock has passed, only makes snapshots larger, and no test notices it.
