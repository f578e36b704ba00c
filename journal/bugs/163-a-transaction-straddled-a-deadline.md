# 163. A transaction straddled a deadline

**How it showed.** One `EXEC` settled one of two holds that had the same deadline. One `MGET` saw one of two keys with the same expiry.

**The cause.** Each key had a time of its own: the later of the command's stamp and that key's last write. A write to one key just after the deadline carried only that key past it.

**The mend.** A command looks at the times of all its keys first, and runs at the highest. The checker had allowed the same mistake, and now refuses it for keys that expire.

**The test.** `quota.TestACommandHasOneTimeOnAllItsKeys`.

**The cost.** A command on several keys hashes and looks up each of them once more. Not measured.

**The attack.** A check from outside raced transactions and `MGET`s against deadlines on five replicas and two edges, under load. It saw no command at two times.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
