# Spares

Healing is an ordinary [change of voters](1890-changing-the-voters.md), so a wrong guess costs no answer.

| question | chosen | not chosen, and why |
|---|---|---|
| Where is the time set? | On the spare, by `--spare-after`. | A setting of the cluster needs a command and a barrier, and would still need a mark on each spare. |
| Who is dead? | A voter that no other hears. | The coordinator's view alone would replace a voter for one cut link. |
| Who counts? | Every voter, while it serves. | If only the coordinator did, each election would begin the wait again. |
| Two are dead, and one is due. | The other keeps its place, with no disk named, and its count. | To wait for both leaves the cluster weak for longer. At first the count was lost, and the second waited twice. |
| A spare cannot be reached by all. | After ten seconds the spares are tried singly. | At first the same one was tried for ever. |
| An operator is at work too. | Healing yields. | It could otherwise lock out the person who came to mend it. |

A voter whose disk has failed is still heard, and so is not replaced. Spares know nothing of zones. Neither has been tried.
