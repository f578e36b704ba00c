# Followers on copies of one folder made a split erase the parent

**Who found it.** An independent check of the core, by what clients send and get.

**How it showed.** Six followers began on copies of one follower's folder. Three became the voters, and three the child of a split. At the cede the parent's voters joined the child too, and freed the parent's 98 keys. `split` exited with 0.

**The cause.** A cede named its founders by disk alone, and a disk's name is the label's salt, which a copy keeps. `split` also took "no error, and the parent is not at the ceded stage" for a success.

**The mend.**

- In any format, a plan, a cede or a replacement is refused if a founder's disk is also a voter's, a follower's or another founder's. It names the follower to empty.
- From format 11, a process founds the child only if the cede has its address too. That covers a copy that is down during the split. A folder whose label already names the child founds it in a replay at any address, or a founder that had moved would read the child's log as the parent's. So a replay no longer renames a label that has a whole name. A salvage goes by the label's address, and by the disk alone if the label is lost.
- A founder counts as having missed the cede only by its address and its disk. Before, one copy counted for every founder.
- `split` fails if the parent does not show its cede.

**What was not chosen.** A follower could take a new identity whenever its address changes. But the salt is in the log's checksums, so that means fetching the state again, and copies that 0.4 has already started would look original. Voters with equal disks are still allowed, since a voter's folder is bound to its address.

**What it costs.** A founder that is restarted at another address just before the cede stays a follower. In format 10, a copy that is down during the split still follows the child afterwards.

**The tests.** `groups.TestASplitRefusesAFollowerWhoseFolderIsACopy`, `TestACopyThatWasAwayAtASplitGoesOnFollowingTheParent`, and a new case of `members.TestAChildHasMissedOnlyIfMostOfItsDisksFollowFromBeyondTheCede`, whose followers now have addresses. No test moves a founder before its first checkpoint.
