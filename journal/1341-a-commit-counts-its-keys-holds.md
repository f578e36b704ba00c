# 1341. A commit counts its key's holds

**The problem.** `INCRBYFLOAT`, `APPEND`, a `SET` of text and `RENAME` dropped a counter's holds, and what those had taken never came back. [818](bugs/818-a-fraction-dropped-a-hold.md) had a mend, and [1097](bugs/1097-holds-of-a-counter-that-becomes-a-string.md) showed that it is wrong unless the commit checks the holds too.

**The mend,** in format 8. All of those run in a runner, alone, in a transaction or in a script. There they get `WRONGTYPE` while the counter has open holds. The facts that every commit expects of a key now include how many it has.

## What to expect of the holds

| | why not |
|---|---|
| Their sum, as in 818. | A hold of nothing is open too, and can be settled for any amount. |
| Whether there are any. | A transaction may settle the last one and then rename the key. Its draft must know whether that was the last. |
| Their number, up to a small limit, by walking the tree. | A pipeline that settles more than the limit and then renames would be refused wrongly. |
| **Their number, kept in each node of the tree.** | Chosen. It takes as many steps as the tree is deep. A node grows from 56 bytes to 64. |

The fact is one more than the number, and absent in format 7. So every commit that was drafted before the activation fails after it, and runs again with the new meanings. That costs a byte for each key in a commit.

**Not changed.** `DEL` and expiry still drop holds. The balance goes with them, so nothing is left that is wrong.
