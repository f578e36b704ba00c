# 1972: Four of five after a power cut

By default, a cluster whose machines have all rebooted waits for all five. That is the price of surviving two old disks (P97), and one dead machine then needs an operator.
`--strict-start=false` goes to the other end: any three serve, and one old disk can undo commands.

`--resume-early` is between them. A quorum of four still has a majority without any one disk.

| option | |
|---|---|
| Whoever counts a quorum accepts any four | One replica with the setting would lower the guard of all the others' disks, and every count would need the setting. |
| **A rebooted replica says that it needs only itself** | Chosen. Each already tells the others whom its vote needs, and a quorum with an unverified disk already needs one more than a majority. So it is one line, with no change to any frame, and a replica without the setting still waits for all. |

Our first test required any four to serve, also with one old disk among them, and failed. If the peers notice that disk, it is lost, and three rebooted disks are left.
They wait, since a disk that looks lost must not use up the allowance for an old one that nobody can see.
