# 3406. The status named every tenant

**Who found it.** An independent check of the guards.

**How it showed.** After a split, `/status` gave the whole list of `--together` to a reader of one prefix.

**The cause.** The report was screened field by field, and the group's prefixes were newer than the screen.

**The mend.** A user is shown only the prefixes that it may read. The hello of the native port still has the whole list, by which a Go client finds each key's group.

**The test.** `admin.TestAGroupNamesOnlyTheViewersPrefixes`.

**The cost.** None.
