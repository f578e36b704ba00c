# 3303. redis-py resends a pipeline in Cluster mode

**Who found it.** An independent check of the known issues.

**How it showed.** redis-py 8.2.1 in Cluster mode, with its retries off, lost an edge before a pipeline's replies came. It sent the pipeline through another edge, and 60 was charged for 30.

**The cause.** Its pipeline resends after a lost connection, whatever `retry` says.

**Why no store can mend it.** An edge runs a pipeline, writes the replies, and dies. Then the same bytes come on a new connection.

1. The replies arrived, and the program has sent its next pipeline, which happens to be equal.
2. The replies were lost, and this is the resend.

The first must run, and the second must not. The bytes carry no number, and only the client knows whether the replies arrived.
Refusing that client its Cluster mode would break P170, and would also refuse the subclass that is safe. So the case is among the assumptions.

**The test.** `examples.TestRedisClients` kills an edge under that subclass.
