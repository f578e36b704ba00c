# 3208. A change of voters stranded the edges

**Who found it.** An independent check of the guards.

**How it showed.** A standby had missed a rotation of the secrets. `members set` onto it said that all serve, and no edge could log in there.

**The cause.** The command asks each next voter who is connected to it, and took every failure to answer for a port that is out of reach.

**The mend.** Only a failed dial or a timeout counts as that. A refused login, a failed TLS handshake and an answer that cannot be read all count against the change, and are shown.

**The test.** `standby.TestAMoveToAStandbyWithOtherSecretsIsRefused`.

**The cost.** A standby that knows the edges but not the operator needs `--force`.
