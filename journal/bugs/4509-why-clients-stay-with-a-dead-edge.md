# 4509. Why clients in Sentinel mode stay with a dead edge

**Found by** `examples.TestRedisClients`, with a list of edges that each announce themselves.

**redis-py** outlives one death. But it swaps the Sentinel that answered with its first, and two callers that do so at once leave the same one in both places. When that edge dies too, the client dials no other, so no edge can help it.
`FixedOrder` in the example keeps the list whole, and the test now requires redis-py to go on.

**Jedis** moves only on a Sentinel's news, and sends the living edge nothing when the other dies. **Redisson** [stays too](3906-lettuce-and-redisson-resend.md). Neither is mended, and none of these was built:

| option | why not |
|---|---|
| Each edge announces itself to its subscribers every few seconds | All edges would take the client from each other for ever, and go-redis resends at each move. |
| Edges learn of each other's deaths from the replicas, and one of them then announces itself | It needs a new message, and a choice of one edge that the client can reach. It may work. |

**The test** is `TestRedisClients/leave_a_dead_edge_for_one_that_they_list`, which is expected to fail.
