# 1096. A name in database 0 reached into another

**How it showed.** In database 0, the key `\xff\x00db\x01k` read and overwrote database 1's key `k`. Rights and shares held. Found by a tester, on real processes.

**The cause.** That is how the keys of other databases are stored, and nothing kept a client from spelling it.

**The mend.** In database 0, a command that names such a key is refused. To escape the name would change which stored key it means.

**The test.** `resp.TestNoNameInTheFirstDatabaseIsAKeyOfAnother`, with a planted bug in `fronts.patch`.

**The cost.** One look at the first byte of each argument. Redis takes such a name.
