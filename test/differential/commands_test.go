package differential

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/script/values"
)

type generator struct {
	*rand.Rand
	templates []string
}

func newGenerator(stream int, templates []string) generator {
	return generator{rand.New(rand.NewPCG(*seed, uint64(stream))), templates}
}

func (g generator) pick(choices []string) string { return choices[g.IntN(len(choices))] }
func (g generator) oneIn(n int) bool             { return g.IntN(n) == 0 }

var (
	keys     = []string{"string", "counter", "hash", "list", "zset", "set"}
	integers = strings.Fields("0 1 -1 2 3 -2 5 -7 100 9223372036854775807 -9223372036854775807")
	finite   = strings.Fields("0 1 -1 2 3 2.5 0.1 0.2 -0.3 1e3 1.5e-7 010 0x1F .5 5. +4 1700000000.123456 9007199254740993 1e17 1e100")
	numerals = append([]string{"inf", "-inf"}, finite...)
	words    = []string{"", "a", "b", "c", "ab", "Hello, World", " 1", "1 ", "-0", "nan", "1e", "1_0", "\x00\xff\r\n", "é"}
)

// slots say what may stand for each word in capitals after a dollar sign. No expiry is
// near enough to fall due during a test.
var slots = map[string][]string{
	"$KEY": keys, "$S": keys[:2], "$H": keys[2:3], "$L": keys[3:4], "$Z": keys[4:5], "$SET": keys[5:],
	"$INT": integers, "$NUM": numerals, "$NAME": words[:5], "$VALUE": slices.Concat(integers, numerals, words),
	"$BOUND":   slices.Concat(numerals, strings.Fields("-inf +inf -inf +inf (0 (1 (2.5 (inf ( 1e999")),
	"$SECONDS": {"100000", "200000", "0", "-1"}, "$MS": {"100000000", "300000000", "0"},
	"$AT": {"4000000000", "1"}, "$ATMS": {"4000000000000", "1"},
	"$PATTERN": {"*", "a*", "?", "[b-c]"}, "$LEX": {"-", "+", "-", "+", "[a", "(a", "[b", "(c", "[", "a"},
	// Redis 7.2 cuts the index of LSET to 32 bits. Redis 8.8 answers twice to a SET with GET and a malformed digest.
	"$INDEX": append(integers[:9:9], "2147483647", "-2147483647"),
	"$TEST":  {"IFEQ", "IFNE"}, "$DIGESTTEST": {"IFDEQ", "IFDNE"}, "$SMALL": integers[:5], "$DIGEST": {"65cd25028f98f158", "65CD25028F98F158", "0000000000000000"},
	"$HOW": {"SUM", "MIN", "max"}, "$IF": {"NX", "XX", "nx"}, "$WHEN": {"NX", "XX", "GT", "LT", "CH"},
}

// templates have a part in brackets half of the time. APPEND adds no digits, which could
// take an exponent beyond our floats' range and not beyond Redis's.
var templates = strings.Split(strings.TrimSpace(`
set $S $VALUE [$IF] [GET] [EX,$SECONDS]
set $S $VALUE [PX,$MS] [KEEPTTL]
set $S $VALUE [EXAT,$AT] [PXAT,$ATMS]
setex $S $SECONDS $VALUE
psetex $S $MS $VALUE
setnx $S $VALUE
mset $S $VALUE [$S,$VALUE]
msetnx $S $VALUE [$S,$VALUE]
getset $S $VALUE
getex $S [EX,$SECONDS] [PERSIST]
get $S
getdel $S
mget $KEY $KEY
strlen $S
getrange $S $INT $INT
append $S $NAME
incr $S
incrby $S $INT
decrby $S $INT
incrbyfloat $S $NUM
rename $KEY $KEY
renamenx $KEY $KEY
del $KEY [$KEY]
exists $KEY [$KEY]
type $KEY
expire $KEY $SECONDS [$IF]
pexpireat $KEY $ATMS
persist $KEY
hset $H $NAME $VALUE [$NAME,$VALUE]
hmset $H $NAME $VALUE [$NAME,$VALUE]
hsetnx $H $NAME $VALUE
hget $H $NAME
hmget $H $NAME [$NAME]
hgetall $H
hkeys $H
hvals $H
hlen $H
hexists $H $NAME
hstrlen $H $NAME
hdel $H $NAME [$NAME]
hincrby $H $NAME $INT
hincrbyfloat $H $NAME $NUM
lpush $L $NAME [$NAME] [$VALUE]
rpush $L $NAME [$NAME] [$VALUE]
lpushx $L $NAME
rpushx $L $NAME
lpop $L [$INT]
rpop $L [$INT]
llen $L
lindex $L $INT
lrange $L $INT $INT
lset $L $INDEX $NAME
ltrim $L $INT $INT
lrem $L $INT $NAME
hscan $H 0 [MATCH,$PATTERN] [COUNT,$INT]
sadd $SET $NAME [$NAME] [$VALUE]
srem $SET $NAME [$NAME]
smove $SET $KEY $NAME
scard $SET
sismember $SET $NAME
smismember $SET $NAME [$NAME]
smembers $SET
sscan $SET 0 [MATCH,$PATTERN] [COUNT,$INT]
zadd $Z $NUM $NAME $NUM $NAME [$NUM,$NAME]
zadd $Z [$WHEN] [$WHEN] [INCR] $NUM $NAME [$NUM,$NAME]
zincrby $Z $NUM $NAME
zrem $Z $NAME [$NAME]
zcard $Z
zcount $Z $BOUND $BOUND
zscore $Z $NAME
zmscore $Z $NAME [$NAME]
zrank $Z $NAME [WITHSCORE]
zrevrank $Z $NAME [WITHSCORE]
zrange $Z $INT $INT [REV] [WITHSCORES]
zrange $Z $BOUND $BOUND [BYSCORE] [REV] [LIMIT,$INT,$INT] [WITHSCORES]
zrevrange $Z $INT $INT [WITHSCORES]
zrangebyscore $Z $BOUND $BOUND [WITHSCORES] [LIMIT,$INT,$INT]
zrevrangebyscore $Z $BOUND $BOUND [WITHSCORES] [LIMIT,$INT,$INT]
zremrangebyscore $Z $BOUND $BOUND
zremrangebyrank $Z $INT $INT
zunionstore $KEY 1 $Z [WEIGHTS,$NUM] [AGGREGATE,$HOW]
zunionstore $KEY 3 $Z $KEY $Z [WEIGHTS,$NUM,$NUM,$NUM] [AGGREGATE,$HOW]
zunionstore $Z $INT $Z [$Z]
zpopmin $Z [$INT]
zpopmax $Z [$INT]`), "\n")

func TestEveryCommandHasATemplate(t *testing.T) {
	for _, c := range values.Commands() {
		if !slices.ContainsFunc(slices.Concat(templates, laterTemplates, nameTemplates), func(template string) bool { return strings.HasPrefix(template, c.Name+" ") }) {
			t.Error(c.Name)
		}
	}
}

func (g generator) command() (args []string) {
	for _, part := range strings.Fields(g.pick(g.templates)) {
		if part[0] == '[' && g.oneIn(2) {
			continue
		}
		for word := range strings.SplitSeq(strings.Trim(part, "[]"), ",") {
			if more := makers[word]; more != nil {
				args = append(args, more(g)...)
				continue
			} else if word[0] == '$' {
				word = g.pick(slots[word])
			}
			args = append(args, word)
		}
	}
	if g.oneIn(10) && args[0] != "msetex" {
		args[1] = g.pick(keys)
	}
	return args
}

// spoil makes a command malformed, without naming a key of another round.
func (g generator) spoil(args []string) []string {
	switch i := g.IntN(len(args)); {
	case g.oneIn(3):
		return args[:len(args)-1]
	case i > 0 && !slices.Contains(keys, args[i]) && !(i == 2 && strings.HasSuffix(args[0], "scan")): // Redis reads a cursor loosely
		args[i] = g.pick(words)
		return args
	}
	return append(args, keys[0])
}

// dump shows every key's contents, and its expiry to the nearest 10,000 seconds.
const dump = `
	local read = {string = {'get'}, hash = {'hgetall'}, list = {'lrange', 0, -1}, zset = {'zrange', 0, -1, 'withscores'}, set = {'smembers'}, none = {'get'}}
	local all = {}
	for i, key in ipairs(KEYS) do
		local how, ttl = read[redis.call('type', key).ok], redis.call('ttl', key)
		all[i] = {redis.call(how[1], key, unpack(how, 2)), ttl < 0 and ttl or ttl > 1e6 or math.floor(ttl / 1e4 + 0.5)}
	end
	return all`

// commandRound sends a command alone, in a script or in a transaction.
func commandRound(p *pair, g generator) {
	eval := func(script string, args ...string) {
		p.compare(slices.Concat([]string{"EVAL", script, strconv.Itoa(len(keys))}, keys, args)...)
	}
	args := g.command()
	if g.oneIn(8) {
		args = g.spoil(args)
	}
	switch way := g.IntN(9); {
	case way == 8:
		p.compare(slices.Concat([]string{"EVAL", "return redis.call(unpack(ARGV))", "0"}, args)...) // its keys are not declared
	case way == 0 || way == 1 && (args[0] == "hgetall" || args[0] == "smembers"): // in RESP3 it is a table, which has no order
		eval("return redis.call(unpack(ARGV))", args...)
	case way == 1:
		eval("redis.setresp(3) return {redis.pcall(unpack(ARGV))}", args...)
	case way == 2:
		if g.oneIn(2) {
			p.compare("WATCH", g.pick(keys))
		}
		p.compare("MULTI")
		for range 1 + g.IntN(3) {
			if !p.queue(g.command()...) {
				return
			}
		}
		p.compare("EXEC")
	default:
		p.compare(args...)
	}
	if g.oneIn(4) {
		eval(dump)
	}
}
