package values

var commands = []*Command{
	writes("set", -3, set, "key value [NX|XX|IFEQ value|IFNE value|IFDEQ digest|IFDNE digest] [GET] [EX s|PX ms|EXAT s|PXAT ms|KEEPTTL]", "Stores a string."),
	writes("setex", 4, setex, "key seconds value", "Stores a string that expires."),
	writes("psetex", 4, psetex, "key ms value", "Stores a string that expires."),
	writes("setnx", 3, setnx, "key value", "Stores a string if the key is missing."),
	writes("mset", -3, mset, "key value [key value ...]", "Stores several strings.").keys(-1, 2),
	writes("msetnx", -3, mset, "key value [key value ...]", "Stores several strings if every key is missing.").keys(-1, 2),
	writes("msetex", -4, msetex, "numkeys key value [key value ...] [NX|XX] [EX s|PX ms|EXAT s|PXAT ms|KEEPTTL]", "Stores several strings with one expiry.").keys(0, 2).countsKeys(),
	writes("getset", 3, getset, "key value", "Stores a string, and returns the old one.").returnsValue(),
	writes("getex", -2, getex, "key [EX s|PX ms|EXAT s|PXAT ms|PERSIST]", "Returns a string, and sets its expiry.").returnsValue(),
	reads("strlen", 2, strlen, "key", "Returns a string's length."),
	reads("getrange", 4, getrange, "key start end", "Returns a part of a string."),
	writes("append", 3, appendString, "key value", "Adds to the end of a string."),
	writes("incrbyfloat", 3, incrbyfloat, "key increment", "Adds to a number that may have decimals."),
	writes("increx", -2, increx, "key [BYINT n|BYFLOAT x] [LBOUND min] [UBOUND max] [SATURATE] [EX s|PX ms|EXAT s|PXAT ms|PERSIST] [ENX]", "Adds to a number within bounds, and sets its expiry."),
	writes("delex", -2, delex, "key [IFEQ value|IFNE value|IFDEQ digest|IFDNE digest]", "Deletes a key if it holds that string, or another."),
	reads("digest", 2, digest, "key", "Returns a hash of a string."),
	reads("expiretime", 2, expiretime, "key", "Returns the Unix time at which a key expires, in seconds."),
	reads("pexpiretime", 2, expiretime, "key", "Returns the Unix time at which a key expires, in milliseconds."),
	writes("rename", 3, rename, "key newkey", "Moves a value, with its expiry.").keys(2, 1),
	writes("renamenx", 3, rename, "key newkey", "Moves a value if the new key is missing.").keys(2, 1),

	writes("hset", -4, hset, "key field value [field value ...]", "Sets fields of a hash."),
	writes("hmset", -4, hset, "key field value [field value ...]", "Sets fields of a hash."),
	writes("hsetnx", 4, on(Hash, hsetnx), "key field value", "Sets a field if it is missing."),
	reads("hget", 3, on(Hash, hget), "key field", "Returns a field's value."),
	reads("hmget", -3, on(Hash, hmget), "key field [field ...]", "Returns several fields' values."),
	reads("hgetall", 2, on(Hash, hgetall), "key", "Returns every field and value, in order of insertion."),
	reads("hkeys", 2, on(Hash, allNames), "key", "Returns a hash's fields."),
	reads("hvals", 2, on(Hash, hvals), "key", "Returns a hash's values."),
	reads("hlen", 2, on(Hash, length), "key", "Counts a hash's fields."),
	reads("hexists", 3, on(Hash, hasName), "key field", "Says whether a field exists."),
	reads("hstrlen", 3, on(Hash, hstrlen), "key field", "Returns the length of a field's value."),
	reads("hscan", -3, scan(Hash), "key cursor [MATCH pattern] [COUNT count]", "Returns some fields and values, and a cursor for more."),
	writes("hdel", -3, on(Hash, removeNames), "key field [field ...]", "Deletes fields."),
	writes("hincrby", 4, hincrby, "key field increment", "Adds an integer to a field."),
	writes("hincrbyfloat", 4, hincrbyfloat, "key field increment", "Adds to a field that may have decimals."),

	writes("lpush", -3, on(List, push), "key element [element ...]", "Adds to the start of a list."),
	writes("rpush", -3, on(List, push), "key element [element ...]", "Adds to the end of a list."),
	writes("lpushx", -3, on(List, pushx), "key element [element ...]", "Adds to the start of a list that exists."),
	writes("rpushx", -3, on(List, pushx), "key element [element ...]", "Adds to the end of a list that exists."),
	writes("lpop", -2, pop, "key [count]", "Takes from the start of a list.").returnsValue(),
	writes("rpop", -2, pop, "key [count]", "Takes from the end of a list.").returnsValue(),
	reads("llen", 2, on(List, length), "key", "Returns a list's length."),
	reads("lindex", 3, on(List, lindex), "key index", "Returns one element."),
	reads("lrange", 4, lrange, "key start stop", "Returns a range of elements."),
	writes("lset", 4, on(List, lset), "key index element", "Replaces one element."),
	writes("ltrim", 4, ltrim, "key start stop", "Keeps only a range of elements."),
	writes("lrem", 4, lrem, "key count element", "Removes elements that are equal to one."),

	writes("sadd", -3, on(Set, sadd), "key member [member ...]", "Adds members to a set."),
	writes("srem", -3, on(Set, removeNames), "key member [member ...]", "Removes members from a set."),
	writes("smove", 4, smove, "key destination member", "Moves a member to another set.").keys(2, 1),
	reads("scard", 2, on(Set, length), "key", "Counts a set's members."),
	reads("sismember", 3, on(Set, hasName), "key member", "Says whether a set has a member."),
	reads("smismember", -3, on(Set, smismember), "key member [member ...]", "Says which of several members a set has."),
	reads("smembers", 2, on(Set, allNames), "key", "Returns a set's members, in order of insertion."),
	reads("sscan", -3, scan(Set), "key cursor [MATCH pattern] [COUNT count]", "Returns some of a set's members, and a cursor for more."),

	writes("zadd", -4, zadd, "key [NX|XX] [GT|LT] [CH] [INCR] score member [score member ...]", "Adds members to a sorted set, or changes their scores."),
	writes("zincrby", 4, zadd, "key increment member", "Adds to a member's score."),
	writes("zrem", -3, on(SortedSet, removeNames), "key member [member ...]", "Removes members."),
	reads("zcard", 2, on(SortedSet, length), "key", "Counts a sorted set's members."),
	reads("zcount", 4, zcount(byScore), "key min max", "Counts the members in a range of scores."),
	reads("zscore", 3, on(SortedSet, zscore), "key member", "Returns a member's score."),
	reads("zmscore", -3, on(SortedSet, zmscore), "key member [member ...]", "Returns several members' scores."),
	reads("zrank", -3, zrank, "key member [WITHSCORE]", "Returns a member's rank, from the lowest score."),
	reads("zrevrank", -3, zrank, "key member [WITHSCORE]", "Returns a member's rank, from the highest score."),
	reads("zrange", -4, zrange(rangeOptions{}), "key start stop [BYSCORE|BYLEX] [REV] [LIMIT offset count] [WITHSCORES]", "Returns a range of members."),
	reads("zrevrange", -4, zrange(rangeOptions{reversed: true}), "key start stop [WITHSCORES]", "Returns a range of ranks, from the highest score."),
	reads("zrangebyscore", -4, zrange(rangeOptions{by: byScore}), "key min max [WITHSCORES] [LIMIT offset count]", "Returns the members in a range of scores."),
	reads("zrevrangebyscore", -4, zrange(rangeOptions{by: byScore, reversed: true}), "key max min [WITHSCORES] [LIMIT offset count]", "Returns the members in a range of scores, from the highest."),
	writes("zremrangebyscore", 4, zremrange(byScore), "key min max", "Removes the members in a range of scores."),
	reads("zlexcount", 4, zcount(byLex), "key min max", "Counts the members in a range of names."),
	reads("zrangebylex", -4, zrange(rangeOptions{by: byLex, byLex: true}), "key min max [LIMIT offset count]", "Returns the members in a range of names."),
	writes("zremrangebylex", 4, zremrange(byLex), "key min max", "Removes the members in a range of names."),
	writes("zremrangebyrank", 4, zremrangebyrank, "key start stop", "Removes the members in a range of ranks."),
	writes("zunionstore", -4, zunionstore, "key numkeys source [source ...] [WEIGHTS weight [weight ...]] [AGGREGATE SUM|MIN|MAX]", "Stores the union of sorted sets.").countsKeys(),
	writes("zpopmin", -2, zpop, "key [count]", "Takes the members with the lowest scores.").returnsValue(),
	writes("zpopmax", -2, zpop, "key [count]", "Takes the members with the highest scores.").returnsValue(),
}

func writes(name string, arity int, run func(*call) error, syntax, summary string) *Command {
	return &Command{Name: name, Arity: arity, FirstKey: 1, LastKey: 1, KeyStep: 1, Syntax: syntax, Summary: summary, run: run}
}

func reads(name string, arity int, run func(*call) error, syntax, summary string) *Command {
	c := writes(name, arity, run, syntax, summary)
	c.ReadOnly = true
	return c
}

func (c *Command) keys(last, step int) *Command {
	if c.LastKey, c.KeyStep = last, step; last == 0 {
		c.FirstKey = 0
	}
	return c
}

func (c *Command) countsKeys() *Command {
	c.CountsKeys = true
	return c
}

func (c *Command) returnsValue() *Command {
	c.takesValue = true
	return c
}
