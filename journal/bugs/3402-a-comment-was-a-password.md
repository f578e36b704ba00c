# 3402. A comment in a secret file was a password

**Found by** an independent check of the guards.

**How it showed.** `# rotated every quarter` logged in as an admin, and so did a leaked secret with `#` before it. An edge would have presented such a heading as its own secret.

**The cause.** Every line of 16 characters was a secret.

**The mend.** A line that begins with `#` is passed over. To refuse the file would have left the leaked secret in force.
A line that looks like another kind of comment (`// old`, `;old`, a ruler, a mark of a merge, or ` #` behind a word) is passed over with a warning. A file of only comments leaves its user without a secret.
At first both were refused. An independent check of this mend showed that a secret which was commented out then stayed in force, and that the next start failed.
A line of plain words is still a secret: it may be a passphrase. So is one that begins with `//` and is valid Base64.

**The tests** are `auth.TestACommentIsNoSecret` and `TestCommentingOutASecretRevokesIt`.

**The cost.** A secret that begins with `#` or `;`, or that begins with punctuation and has a space, must be changed, or be given to servers by `secret_sha256`.
