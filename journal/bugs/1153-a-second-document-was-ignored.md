# 1153. A second document was ignored

**How it showed.** Found by a tester, on real processes. What followed a `---` in the users file was ignored without a word. A review showed the same for the file of settings.

**The cause.** Both read only the first YAML document.

**The mend.** Both refuse a file with a second document that is not empty.

**The tests.** New cases of `auth.TestBadFilesAreRefusedWithoutQuotingSecrets` and `settings.TestMistakesSayWhereTheyAre`, which fail without the mend.

**The cost.** A process that has such a file no longer starts until the file is put right.
