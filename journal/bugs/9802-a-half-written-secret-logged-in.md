# A half-written secret logged in

**Found by** an independent check of the guards. It was listed as an assumption, but its proof covers only a writer that has died.

**How it showed.** A new secret file's writer stalled after 16 of 48 characters. Those logged in as an admin, in a running process and after a start.

**The cause.** Only a file that was already in force was doubted.

**The mend.** The reader asks Linux for a read lease, which is refused while anybody has the file open for writing. An unended last line is then left out.

Requiring a line break after every secret would have been simpler, and would have covered a dead writer. But `kubectl create secret --from-literal` and `printf` write none, and every such server would have lost its users at the upgrade.

**What is left** is A14: a writer that has died, and a server that neither owns the file nor is root, to which Linux does not answer. Nor is a lease asked for on NFS or SMB. An independent check of this mend pointed out that those may refuse one with no writer, so that the secret would never count. That was read, and not run.

**The test** is `TestTheStartOfANewFileIsNoSecretWhileItsWriterLives`.
