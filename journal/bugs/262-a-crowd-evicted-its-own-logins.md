# 262. A crowd evicted its own logins

**How it showed.** 3,000 TLS clients at one address dialled a replica with 1,866 places for users, and dialled
again whenever they failed. After 2 seconds 597 were in, and after 6 seconds 1,291.

**The cause.** A newcomer to a full room evicts the oldest stranger of the largest address. Handshakes are
served oldest first, so that was the one being served.

**The mend.** For a second after its first turn, a stranger is passed over for another of its address. That
holds only while fewer than half are so sheltered, so a flood of handshakes that never end gains nothing. All
1,866 are now in after 2 seconds.

**The test.** `share.TestACrowdDoesNotEvictTheLoginThatIsBeingServed`.

**The cost.** None that we know of. A flood from thousands of addresses still delays logins, since nothing
tells those addresses from honest ones.
