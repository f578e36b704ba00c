# 3403. Half of a users file gave a tenant every key

**Found by** an independent check of the guards.

**How it showed.** The file was written in place, and its writer stalled before a user's last line, `prefixes`. That admin of one prefix deleted another tenant's budget.

**The cause.** The first half was lawful YAML, and a user without `prefixes` has every key. A test that cuts a file at every byte found three more ways: an unquoted prefix or plan that is cut short, and a `role` or `prefixes` that was to override what `<<` brings in. An independent check of the mend added `owns`, `plans` and the secrets to those.

| option | why not |
|---|---|
| Two readings must agree | A writer can stall for longer, or die on a full disk. |
| Refuse a reload in which a user loses `prefixes` | It covers neither a new user nor a start. |
| Require `prefixes` of everybody, or a mark at the end | Every file would have to change. |

**The mend.** Braces or quotes show that a value was not cut. So a file is refused if a user outside braces does not state its own `prefixes`, or takes a right or a secret through `<<`, or if it ends in the middle of an unquoted prefix or plan. That needs no memory of earlier readings.

At first this held only for the last user, to spare more files. An independent check of the mend then removed a last user: the one before it made the file bad, so the removed user stayed in, and the next start failed (`TestAFileThatLoadsStillDoesWithoutItsLastUser`).

Users, secrets and certificates also change only when two readings agree, a tenth of a second apart, and a PEM file with half a block is refused.
What is left grants no key: a writer that stalls for longer can cut off later users, drop a `share` or a `max_connections`, or make a secret of its first 16 or more characters. Each of those halves is also a file that people write.

**The tests** are `auth.TestNoPartOfAUsersFileGrantsMoreThanTheWhole`, `TestAFileThatIsBeingWrittenChangesNothing` and `TestAnAuthorityThatIsCutOrCommentedOutIsNotTrusted`.
The case that first showed the bug has such a user in its whole file too, so its replica no longer starts. It holds once that admin has `prefixes: [""]`.

**The cost.** A user that is written line by line without `prefixes` needs `prefixes: [""]` before the upgrade. No example in the documents has that form. A change takes 0.1 s longer.
