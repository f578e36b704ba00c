package values

var commands = []*Command{
	writes("set", -3, set, "key value [NX|XX] [GET] [EX s|PX ms|EXAT s|PXAT ms|KEEPTTL]", "Stores a string."),
	writes("setex", 4, setex, "key seconds value", "Stores a string that expires."),
	writes("psetex", 4, psetex, "key ms value", "Stores a string that expires."),
	writes("setnx", 3, setnx, "key value", "Stores a string if the key is missing."),
	writes("mset", -3, mset, "key value [key value ...]", "Stores several strings.").keys(-1, 2),
	writes("msetnx", -3, mset, "key value [key value ...]", "Stores several strings if every key is missing.").keys(-1, 2),
	writes("getset", 3, getset, "key value", "Stores a string, and returns the old one.").returnsValue(),
	writes("getex", -2, getex, "key [EX s|PX ms|EXAT s|PXAT ms|PERSIST]", "Returns a string, and sets its expiry.").returnsValue(),
	reads("strlen", 2, strlen, "key", "Returns a string's length."),
	reads("getrange", 4, getrange, "key start end", "Returns a part of a string."),
	writes("append", 3, appendString, "key value", "Adds to the end of a string."),
	writes("incrbyfloat", 3, incrbyfloat, "key increment", "Adds to a number that may have decimals."),
	writes("rename", 3, rename, "key newkey", "Moves a value, with its expiry.").keys(2, 1),
	writes("renamenx", 3, rename, "key newkey", "Moves a value if the new key is missing.").keys(2, 1),

	writes("hset", -4, hset, "key field value [field value ...]", "Sets fields of a hash."),
	writes("hmset", -4, hset, "key field value [field value ...]", "Sets fields of a hash."),
	writes("hsetnx", 4, onHash(hsetnx), "key field value", "Sets a field if it is missing."),
	reads("hget", 3, onHash(hget), "key field", "Returns a field's value."),
	reads("hmget", -3, onHash(hmget), "key field [field ...]", "Returns several fields' values."),
	reads("hgetall", 2, onHash(hgetall), "key", "Returns every field and value, in order of insertion."),
	reads("hkeys", 2, onHash(hkeys), "key", "Returns a hash's fields."),
	reads("hvals", 2, onHash(hvals), "key", "Returns a hash's values."),
	reads("hlen", 2, onHash(hlen), "key", "Counts a hash's fields."),
	reads("hexists", 3, onHash(hexists), "key field", "Says whether a field exists."),
	reads("hstrlen", 3, onHash(hstrlen), "key field", "Returns the length of a field's value."),
	writes("hdel", -3, onHash(hdel), "key field [field ...]", "Deletes fields."),
	writes("hincrby", 4, hincrby, "key field increment", "Adds an integer to a field."),
	writes("hincrbyfloat", 4, hincrbyfloat, "key field increment", "Adds to a field that may have decimals."),

	writes("lpush", -3, onList(push), "key element [element ...]", "Adds to the start of a list."),
	writes("rpush", -3, onList(push), "key element [element ...]", "Adds to the end of a list."),
	writes("lpushx", -3, onList(pushx), "key element [element ...]", "Adds to the start of a list that exists."),
	writes("rpushx", -3, onList(pushx), "key element [element ...]", "Adds to the end of a list that exists."),
	writes("lpop", -2, pop, "key [count]", "Takes from the start of a list.").returnsValue(),
	writes("rpop", -2, pop, "key [count]", "Takes from the end of a list.").returnsValue(),
	reads("llen", 2, onList(llen), "key", "Returns a list's length."),
	reads("lindex", 3, onList(lindex), "key index", "Returns one element."),
	reads("lrange", 4, lrange, "key start stop", "Returns a range of elements."),
	writes("lset", 4, onList(lset), "key index element", "Replaces one element."),
	writes("ltrim", 4, ltrim, "key start stop", "Keeps only a range of elements."),
	writes("lrem", 4, lrem, "key count element", "Removes elements that are equal to one."),

	writes("zadd", -4, zadd, "key [NX|XX] [GT|LT] [CH] [INCR] score member [score member ...]", "Adds members to a sorted set, or changes their scores."),
	writes("zincrby", 4, zadd, "key increment member", "Adds to a member's score."),
	writes("zrem", -3, onSortedSet(zrem), "key member [member ...]", "Removes members."),
	reads("zcard", 2, onSortedSet(zcard), "key", "Counts a sorted set's members."),
	reads("zcount", 4, zcount, "key min max", "Counts the members in a range of scores."),
	reads("zscore", 3, onSortedSet(zscore), "key member", "Returns a member's score."),
	reads("zmscore", -3, onSortedSet(zmscore), "key member [member ...]", "Returns several members' scores."),
	reads("zrank", 3, onSortedSet(zrank), "key member", "Returns a member's rank, from the lowest score."),
	reads("zrevrank", 3, onSortedSet(zrank), "key member", "Returns a member's rank, from the highest score."),
	reads("zrange", -4, zrange(rangeOptions{}), "key start stop [BYSCORE] [REV] [LIMIT offset count] [WITHSCORES]", "Returns a range of members."),
	reads("zrevrange", -4, zrange(rangeOptions{reversed: true}), "key start stop [WITHSCORES]", "Returns a range of ranks, from the highest score."),
	reads("zrangebyscore", -4, zrange(rangeOptions{byScore: true}), "key min max [WITHSCORES] [LIMIT offset count]", "Returns the members in a range of scores."),
	reads("zrevrangebyscore", -4, zrange(rangeOptions{byScore: true, reversed: true}), "key max min [WITHSCORES] [LIMIT offset count]", "Returns the members in a range of scores, from the highest."),
	writes("zremrangebyscore", 4, zremrangebyscore, "key min max", "Removes the members in a range of scores."),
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
	c.LastKey, c.KeyStep = last, step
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
