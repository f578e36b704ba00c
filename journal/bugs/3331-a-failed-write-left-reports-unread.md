# 3331. A failed write left reports of usage unread

**Found by** an independent check of clients.

**How it showed.** An edge was paused for 8 s. Envoy dialled again, sent its reports, and gave that connection up too. Of 401 served requests 160 were charged, and none was counted as lost.

**The cause.** The first write that failed ended the reader, with the rest still in the socket. So did a failed greeting, the door that closes given-up connections in a crowd, and a stop that met a connection before its preface.

**The mend.** After a failed write, output is thrown away and the reader goes on to the end. The gRPC port's door shortens its queue as before, but lets everybody in. A stopping edge warns a new connection once it has greeted.

**The tests** are `TestReportsAreReadThoughTheirClientHasGone`, `TestAnEdgeThatStopsReadsAConnectionThatItHasJustAccepted` and `limit.TestAReadingDoorLetsInThoseWhoHaveGivenUp`. With Envoy, all 401 were then charged.

**The cost.** A connection that never speaks holds up a stop for five seconds. A storm of gRPC clients that redial is dearer to shed, which is not measured.
