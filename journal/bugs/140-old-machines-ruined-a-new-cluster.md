# Old machines ruined a new cluster, and a replaced process never exited

**How it showed.**

1. Four machines were restored, and the fifth started on its old folder. The four stayed `LOADING` for good, even after it was stopped.
2. Three machines that had been given up booted again, and called the addresses that a new cluster now had. Its replicas exited, again and again.
3. A replica was replaced while its old process ran. That process never exited.

**Causes.** The first is [139](139-one-restore-erased-a-cluster.md) from the other side: founders believed whoever had a name. In the second, a hello said only which id it claimed, so the newest caller took over the link, and three foreign beacons made a member think that its own folder was out of place. In the third the successor took over the links, so the old process never saw the Join that ends it.

**Mend.**

- After the hello each end shows a card, with its cluster's name and a random number for the process. It shows another whenever the name changes. A link between two clusters is refused, or closed as soon as that is known (`peer/card.go`).
- A replica exits for being in the wrong cluster only if the processes at most of *its own* addresses are foreign, and never once it has joined. One that has yet to learn its cluster's name learns it only from a process that it has dialled.
- If two processes of one cluster claim an id, both are sent its frames. A link cannot know which will keep the id, and the successor must be able to join.
- A beacon names the receiver's last incarnation to have joined. A member that finds a later one than its own exits, even if it missed the Join.

**Tests.** `server.TestAnOldReplicaDoesNotHinderARestoredCluster`, `TestOldMachinesThatCallDoNotDisturbANewCluster` and `TestAReplacedProcessExits`; `peer/card_test.go`; the simulator's `intrude`.

**Cost.** The wire version is 9, and a handshake takes half a round trip more. While two processes claim one id, their peers send everything for it twice. A replica with an empty disk must be able to dial a majority: being called is no longer enough. The effect on speed was not measured.

**The attack.** By reading only: a replica that can be called but cannot dial never learns the name, as said above, and is needed for no majority until it has.
What is left is an older cluster that [never knew some ids](139-one-restore-erased-a-cluster.md).

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
