# 623. A flood of handshakes delayed every login

**How it showed.** Beside handshakes from 2,000 addresses, a gateway that connected again waited up to 1.8 s.

**The cause.** Addresses take turns at the strangers' work, and a gateway was one among 2,001.

**The mend.** A process remembers the last few thousand addresses from which a login has succeeded. They have a rotation of their own, which gets every other turn.

**The test.** `share.TestAFloodOfHandshakesDoesNotDelayAFamiliarAddress`, which has a planted bug. It uses a fake clock, and the real flood was not run again.

**The cost.** Up to about 300 KiB. While familiar addresses connect in a crowd, new ones have half of the turns.

**Still open.** A first login looks just like the flood. `TestAFloodOfHandshakesDoesNotDelayANewAddress` is expected to fail.
