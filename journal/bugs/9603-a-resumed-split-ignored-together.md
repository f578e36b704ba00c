# A resumed `split` ignored `--together`

**Who found it.** An independent check of the operator's tools.

**How it showed.** A first split was killed after the cede, and run again with `--together shop:`. It succeeded, and two keys under `shop:` got `CROSSSLOT`.

**The cause.** Only a run that chose slots looked at that flag.

**The mend.** Every run on a group first requires that the store keeps those prefixes together. It costs nothing.

**The test.** `groups.TestAResumedSplitRefusesPrefixesThatAreNotKeptTogether`.
