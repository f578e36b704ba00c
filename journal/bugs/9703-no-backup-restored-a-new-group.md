# No backup restored a new group

**Who found it.** An independent check of the operator's tools.

**How it showed.** A child's disks were lost between its split and its first backup. The backups from before the split had all its customers, but `restore` refused them. The only way was to take the sound parent back too.

**The cause.** `--beside` could only take slots away for a younger group.

**The mend.** `restore --child SLOTS --beside PARENT` makes the child that the parent's new backup names as released. The old backup must be of the same line, from before that split, and have all those slots. The refusal without the flag names the slots to give.
Choosing the child unasked would have been shorter. But an operator who named the wrong file would then get a second owner of a running group's keys.

**The cost.** One flag. The script that showed this gives no such flag, so it does not show this mend.

**The test.** `TestALostChildIsMadeFromItsParentsBackupFromBeforeTheSplit`.
