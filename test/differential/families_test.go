package differential

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
)

func lines(text string) []string { return strings.Split(strings.TrimSpace(text), "\n") }

// laterTemplates are for commands that came after the release which we report. Every expiry is a fixed time, so it can be read back.
var laterTemplates = lines(`
set $S $SMALL [EXAT,$AT]
set $S $VALUE [$TEST,$SMALL] [GET] [KEEPTTL]
set $S $SMALL [$IF] $DIGESTTEST $DIGEST [$TEST,$SMALL] [PXAT,$ATMS]
delex $KEY [$TEST,$SMALL]
delex $S $DIGESTTEST $DIGEST
digest $S
msetex 1 $S $VALUE [$IF] [EXAT,$AT] [KEEPTTL]
msetex 2 $KEY $VALUE $S $SMALL [$IF] [PXAT,$ATMS]
increx $S [BYINT,$INT] [LBOUND,$INT] [UBOUND,$INT] [SATURATE] [EXAT,$AT]
increx $S [BYINT,$SMALL] [UBOUND,$INT] [PXAT,4000000000600] [ENX] [PERSIST]
increx $S BYFLOAT $NUM [LBOUND,$NUM] [UBOUND,$NUM] [SATURATE] [PXAT,$ATMS,ENX]
expiretime $KEY
pexpiretime $KEY
pexpireat $KEY $ATMS
hset $H $NAME $VALUE [$NAME,$VALUE]`)

// nameTemplates give all members one score, without which a range of names has no meaning.
var nameTemplates = lines(`
zadd $Z 0 $NAME 0 $NAME 0 $VALUE
zlexcount $Z $LEX $LEX
zrangebylex $Z $LEX $LEX [LIMIT,$INT,$INT]
zrange $Z $LEX $LEX BYLEX [REV] [LIMIT,$INT,$INT]
zrange $Z $LEX $LEX [BYLEX] [BYSCORE] [WITHSCORES]
zremrangebylex $Z $LEX $LEX`)

// largeTemplates keep collections of many pages, and change them all over.
var largeTemplates = lines(`
zadd $Z [$WHEN] $PAIRS
zadd $Z $PAIRS
zadd $Z $PAIRS
zincrby $Z $RANK $LONG
zrem $Z $LONG $LONG
zrank $Z $LONG WITHSCORE
zcount $Z $RANK $RANK
zrange $Z $SPAN [REV] [WITHSCORES]
zrevrangebyscore $Z +inf $RANK LIMIT $RANK 5
zremrangebyscore $Z $SPAN
zremrangebyrank $Z $SPAN
zpopmin $Z [3]
lpush $L $PAIRS
rpush $L $PAIRS
lpop $L [9]
lset $L $RANK $LONG
lrem $L $SMALL $LONG
lrange $L $SPAN
ltrim $L 2 -9
hset $H $PAIRS
hdel $H $RANK $RANK $RANK
hmget $H $PAIRS $PAIRS
sadd $SET $PAIRS
srem $SET $LONG $RANK
smismember $SET $PAIRS $PAIRS
expire $KEY 100000
persist $KEY
type $KEY`)

func (g generator) rank() string { return strconv.Itoa(g.IntN(600) - 100) }

func (g generator) long() string {
	n := g.IntN(3000)
	return strconv.Itoa(n) + strings.Repeat("x", n%200)
}

// makers are slots that have too many choices to list.
var makers = map[string]func(generator) []string{
	"$RANK": func(g generator) []string { return []string{g.rank()} },
	"$LONG": func(g generator) []string { return []string{g.long()} },
	"$SPAN": func(g generator) []string {
		from := g.IntN(400)
		return []string{strconv.Itoa(from), strconv.Itoa(from + g.IntN(8))}
	},
	"$PAIRS": func(g generator) (words []string) {
		for range 1 + g.IntN(12) {
			words = append(words, g.rank(), g.long())
		}
		return words
	},
}

func TestFamiliesOfCommands(t *testing.T) {
	for _, family := range []struct {
		name, release string
		templates     []string
	}{{"later", latest, laterTemplates}, {"names", reported, nameTemplates}} {
		ours, redis := tallyhouse(t), startRedis(t, family.release)
		for version := 2; version <= 3; version++ {
			t.Run(fmt.Sprint(family.name, " in RESP", version), func(t *testing.T) {
				p, g := &pair{ours: dial(t, ours, version), redis: dial(t, redis, version)}, newGenerator(version, family.templates)
				for range *rounds / 2 {
					commandRound(p, g)
				}
			})
		}
	}
}

func TestLargeCollections(t *testing.T) {
	const digestOfAll = `
		local read = {hash = {'hgetall'}, list = {'lrange', 0, -1}, zset = {'zrange', 0, -1, 'withscores'}, set = {'smembers'}}
		local how = read[KEYS[1]]
		local all = table.concat(redis.call(how[1], KEYS[1], unpack(how, 2)), ' ')
		return {#all > 12 * 1024, redis.sha1hex(all)}`
	p, g := &pair{ours: dial(t, tallyhouse(t), 2), redis: dial(t, startRedis(t, reported), 2)}, newGenerator(5, largeTemplates)
	for _, first := range lines("hset hash a 1\nzadd zset inf a inf b inf c\nsadd set a\nrpush list" + strings.Repeat(" element", 2000)) {
		p.compare(strings.Fields(first)...)
	}
	for round := range 3 * *rounds {
		if p.compare(g.command()...); round%20 == 0 {
			p.compare("EVAL", digestOfAll, "1", g.pick(keys[2:]))
		}
	}
	for _, key := range keys[2:] {
		if p.compare("EVAL", digestOfAll, "1", key); !strings.HasPrefix(p.ours.do("EVAL", digestOfAll, "1", key), "*2 | :1") {
			t.Errorf("the %s is too small to need pages", key)
		}
	}
}

func TestOneVersionIsReported(t *testing.T) {
	const ask = "return redis.REDIS_VERSION"
	ours, redis := dial(t, tallyhouse(t), 2), dial(t, startRedis(t, reported), 2)
	version := strings.TrimPrefix(ours.do("EVAL", ask, "0"), "$")
	if !strings.Contains(ours.do("INFO", "server"), "redis_version:"+version) || !strings.Contains(ours.do("HELLO"), "version | $"+version) {
		t.Errorf("only scripts report %s", version)
	}
	if compared := redis.do("EVAL", ask, "0"); !strings.HasPrefix(compared, "$"+strings.TrimSuffix(version, "0")) {
		t.Errorf("we report %s, and compare with %s", version, compared)
	}
}
