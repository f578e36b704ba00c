# 3904. A stalled writer made a password of a secret's start

**Found** while mending [3403](3403-half-a-users-file-gave-every-key.md).

**The cause.** The last line of a secret file needs no line break, and many tools write none. So the first 16 characters of a secret are a lawful file.

**The mend.** Such a file is refused while a program has it open for writing, and the earlier secrets stay. Linux shows that by refusing a lease, to the file's owner and to root.

**What is left.** If the writer has died, or the file is another user's, it looks just like a whole file with a shorter secret. To require the line break would lock out every user whose secret comes from `printf %s` or from a Kubernetes literal. A wait would only delay every rotation.

**The test** is `auth.TestTheStartOfASecretIsNoneWhileItsWriterStalls`. **The cost** is four system calls for each such file and reload.
