# 4978: Jedis in Cluster mode needs a balancer too

**Found by** an independent check of the clients. **It is open.**

**How it showed.** Jedis 7.5.3 had a list of edges that each announce themselves. After one rolling restart, `ping` and `scriptLoad` without a key failed for good. Commands on keys went on.

**Cause.** Jedis lists the nodes for such commands only at its start. It closes that node's pool when another edge names itself as the only one.

**What was done.** The guide gives Jedis a balancer in both modes, with which nothing failed. No change of the edges was tried.

**Test.** The known issue's test, in `examples.TestRedisClients`, shows only the case of Sentinel mode.
