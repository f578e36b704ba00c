# 3501: An import copied a third of a cluster

**Found by** an independent check of the Redis side.

**How it showed.** With a user that could only read, `import` copied one master of three, said "verified", and exited with 0. With full rights it missed the keys that had already left in a moving slot.

**Cause.** It took any failure of `CLUSTER SLOTS` and `INFO`, even `NOPERM`, for a single server. It scanned only the masters that own a slot, and verified by the same list.

**Mend.** A server is single only if it says so, which `HELLO` does for any user. Each master must give the same slots, and `CLUSTER NODES` there must show none moving. That is checked before the copy and after the verification.
Scanning the masters that own nothing was the other option, but a key can move between two scans.

**Test.** `TestAClusterWhoseKeysCannotAllBeFoundIsRefused`.

**Cost.** A cluster's user needs `+cluster|nodes` too, and an import must wait for a resharding to end.
