# Under the founding overlay, a recreated pod could not start

**How it showed.** By reading. `deploy/kubernetes/found` runs `init` before every start of a pod, and `init` fails on a folder that is in use. A pod that was recreated before `base` was applied would fail for ever. This has not been run on Kubernetes.

**Mend.** The overlay runs `init --if-empty`, which leaves such a folder alone and succeeds. If the overlay formats a lost volume, that replica [joins as an empty one would](139-one-restore-erased-a-cluster.md).

**Test.** `server.TestInitIfEmptyLeavesAFolderInUseAlone`.

**Cost.** One flag.
