package resp

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/base/glob"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/script/values"
)

// tour uses every command that a stock client can, with replies that hold on a
// running clock. Keys start with @, which each run replaces with its own name.
// The windows are a century long, so that none ends during a run.
const tour = `
	PING                            → PONG
	ECHO hello                      → hello
	AUTH unchecked                  → OK
	TH.DEADLINE 0                   → OK
	SELECT 0                        → OK
	CLIENT SETNAME tour             → OK
	HELLO                           → …tallyhouse…
	CONFIG GET appendonly           → …appendonly?yes…
	COMMAND DOCS th.debit           → …Subtracts n…
	INFO                            → …loading:0…
	TIME                            → [[0-9]… [0-9]…]
	ROLE                            → [master 0 []]
	READONLY                        → OK
	READWRITE                       → OK
	CLUSTER FAILOVER                → ERR …
	SENTINEL FAILOVER               → ERR …
	UNSUBSCRIBE news                → ERR Tallyhouse publishes nothing…
	PUNSUBSCRIBE news               → ERR Tallyhouse publishes nothing…
	TH.ADD @b 100                   → OK
	TH.DEBIT @b 30                  → [1 70]
	TH.DEBIT @b 71                  → [0 70]
	TH.RESERVE @b h 50 3600000      → [1 20]
	TH.SETTLE @b h 10               → [1 60]
	TH.TAKE @t 2 1 3600000 BURST 3  → [1 1 0 …]
	TH.INSPECT @t 1 3600000 BURST 3 → …remaining?1…
	TH.WINDOW @w 3 5 3150000000000  → [1 2 0 …]
	TH.SLIDE @sliding 3 5 3600000 → [1 2 0 …]
	TH.ALL DEBIT @b 1 WINDOW @w 3 5 3150000000000 → [0 [1 60] [0 2 …]]
	TH.HOLD @call 3600000 DEBIT @b 9 WINDOW @w 2 5 3150000000000 → [1 [1 51] [1 0 …]]
	TH.CLOSE @call DEBIT @b 0 WINDOW @w 1 5 3150000000000 → [1 [1 60] [1 1 …]]
	TH.ONCE @id 3600000 TH.DEBIT @b 5 → [1 55]
	TH.ONCE @id 3600000 TH.DEBIT @b 5 → [1 55]
	TH.LIST IDS @i 0 COUNT 1000     → [[0-9]… […]]
	TH.FORGET @id                   → 1
	TH.PURGE HOLDS @b 0             → [[0-9]… 0]
	TH.PLAN SET tour ALLOWANCE 9    → OK
	TH.SPEND @use 4 PLAN tour THEN @b → [1 60 4 … 4 0]
	TH.BOOKS @use 0 COUNT 1000      → [[0-9]… […]]
	TH.TOP @use 1                   → [[…use … 4 4 0 0]]
	TH.TIER SET tour allowance 9    → OK
	TH.ACCOUNT SET @acme tier tour  → OK
	TH.GRANT @acme paid 5           → 1
	TH.CHARGE @acme/k cost 10       → [1 … 4]
	TH.BEGIN @acme/k call cost 5    → [0 money 1 …]
	TH.END @acme/k call cost 1      → 2
	TH.REFUND @acme sorry 2         → 1
	TH.ACCOUNT GET @acme            → …available?5…
	TH.EVENTS 0 PREFIX @w           → …limited…
	CL.THROTTLE @c 15 30 60         → [0 16 15 -1 2]
	GET @t                          → WRONGTYPE …
	TH.DEBIT @b -1                  → ERR …
	GET @a                          → nil
	SET @a 5                        → OK
	SETNX @a 6                      → 0
	INCR @a                         → 6
	INCRBY @a 4                     → 10
	DECR @a                         → 9
	DECRBY @a 2                     → 7
	MSET @x 1 @y 2                  → OK
	MGET @a @none @y                → [7 nil 2]
	EXISTS @a @none @y              → 2
	TYPE @a                         → string
	SETEX @x 9999 1                 → OK
	TTL @x                          → 9???
	PSETEX @x 8999000 1             → OK
	PTTL @x                         → 8??????
	EXPIRE @y 9999                  → 1
	PEXPIRE @y 9999000 NX           → 0
	EXPIREAT @y 4000000000          → 1
	PERSIST @y                      → 1
	PEXPIREAT @y 1                  → 1
	MULTI                           → OK
	INCRBY @a 100                   → QUEUED
	DISCARD                         → OK
	MULTI                           → OK
	INCRBY @a 1                     → QUEUED
	EXPIRE @a 9999                  → QUEUED
	EXEC                            → [8 1]
	DBSIZE                          → [0-9]…
	SCAN 0 MATCH @a COUNT 1000      → [[0-9]… […]]
	GETDEL @a                       → 8
	DEL @x @y                       → 1
	UNLINK @t                       → 1
	GET @b                          → 55
	SET @s text                     → OK
	APPEND @s !                     → 5
	HSET @m f 1                     → 1
	HINCRBYFLOAT @m f 0.5           → 1.5
	RPUSH @l a b                    → 2
	LRANGE @l 0 -1                  → [a b]
	ZADD @z 2.5 m                   → 1
	ZSCORE @z m                     → 2.5
	WATCH @s                        → OK
	UNWATCH                         → OK
	FLUSHDB LATER                   → ERR syntax error
	FLUSHALL LATER                  → ERR syntax error
	EVAL return(1) 0                → 1
	EVAL_RO return(KEYS) 1 @s       → […:s]
	SCRIPT LOAD return(7)           → bc70ae583496ef68242126e5f723b4224435af02
	EVALSHA bc70ae583496ef68242126e5f723b4224435af02 0 → 7
	EVALSHA_RO bc70ae583496ef68242126e5f723b4224435af02 0 → 7
	SUBSCRIBE news                  → …ERR Tallyhouse publishes nothing…
	PSUBSCRIBE news                 → …ERR Tallyhouse publishes nothing…
	QUIT                            → OK`

func tourAs(name string) (lines, replies []string) {
	for line := range strings.Lines(strings.TrimSpace(tour)) {
		command, reply, _ := strings.Cut(strings.ReplaceAll(line, "@", name+":"), "→")
		lines, replies = append(lines, strings.TrimSpace(command)), append(replies, strings.TrimSpace(reply))
	}
	return lines, replies
}

// In the tour's replies, … is any text, ? any character, and [0-9] any digit.
var tourPattern = strings.NewReplacer("[0-9]", "[0-9]", "[", `\[`, "…", "*")

func checkTour(t *testing.T, line, got, want string) {
	t.Helper()
	if !glob.Match([]byte(tourPattern.Replace(want)), []byte(got)) {
		t.Errorf("%s gave %s, want %s", line, got, want)
	}
}

func TestTheTourCoversEveryCommand(t *testing.T) {
	lines, _ := tourAs("")
	for _, cmd := range commands {
		uses := func(line string) bool { return strings.Fields(line)[0] == cmd.upperName }
		// Those of package values all take one way through this package, and have tests of their own.
		if cmd.name != "th.native" && (cmd.plain != nil || values.Lookup([]byte(cmd.name)) == nil) && !slices.ContainsFunc(lines, uses) {
			t.Errorf("%s is missing", cmd.upperName)
		}
	}
}

func TestStockClientsOnOneServer(t *testing.T) {
	t.Parallel()
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{})})
	testStockClients(t, "server", addr)
}

func testStockClients(t *testing.T, name, addr string) {
	for _, protocol := range []int{2, 3} {
		t.Run(fmt.Sprint("go-redis/RESP", protocol), func(t *testing.T) {
			client := redis.NewClient(&redis.Options{Addr: addr, Protocol: protocol, ReadTimeout: timeout})
			defer client.Close()
			name := fmt.Sprint(name, "-go", protocol)
			goRedisTour(t, client, name)
			goRedisHelpers(t, client, name)
		})
		t.Run(fmt.Sprint("redis-cli/RESP", protocol), func(t *testing.T) {
			redisCLITour(t, addr, protocol, fmt.Sprint(name, "-cli", protocol))
		})
	}
}

func goRedisTour(t *testing.T, client *redis.Client, name string) {
	conn := client.Conn()
	defer conn.Close()
	lines, replies := tourAs(name)
	for i, line := range lines {
		var args []any
		for word := range strings.FieldsSeq(line) {
			args = append(args, word)
		}
		reply, err := conn.Do(t.Context(), args...).Result()
		if err != nil && err != redis.Nil {
			reply = err
		}
		checkTour(t, line, strings.ReplaceAll(fmt.Sprint(reply), "<nil>", "nil"), replies[i])
	}
}

// goRedisHelpers uses the calls that parse a reply's shape.
func goRedisHelpers(t *testing.T, client *redis.Client, name string) {
	ctx, key := t.Context(), name+":hits"
	var hits *redis.IntCmd
	_, err := client.TxPipelined(ctx, func(p redis.Pipeliner) error {
		hits = p.IncrBy(ctx, key, 3)
		return p.Expire(ctx, key, time.Hour).Err()
	})
	if err != nil || hits.Val() != 3 {
		t.Errorf("transaction: %v, %v", hits, err)
	}
	if info, err := client.Command(ctx).Result(); err != nil || !info["get"].ReadOnly || info["th.debit"].Arity != 3 {
		t.Errorf("COMMAND: %v", err)
	}
	if info := client.InfoMap(ctx, "server"); info.Item("Server", "redis_version") != redisVersion {
		t.Error(info)
	}
	if now, err := client.Time(ctx).Result(); err != nil || time.Since(now).Abs() > time.Minute {
		t.Errorf("TIME: %v, %v", now, err)
	}
	eventually(t, "SCAN lists the key", func() bool {
		keys := client.Scan(ctx, 0, name+":h*", 1000).Iterator().Vals(ctx)
		return slices.Equal(slices.Collect(keys), []string{key})
	})
}

// redisCLITour reads JSON, which gives each reply a line, and drops its punctuation.
func redisCLITour(t *testing.T, addr string, protocol int, name string) {
	longtest.Need(t, "redis-cli", "apt-get install redis-tools")
	host, port, _ := strings.Cut(addr, ":")
	run := func(input string, args ...string) string {
		cli := exec.CommandContext(t.Context(), "redis-cli", append([]string{"-h", host, "-p", port, fmt.Sprint("-", protocol), "--json"}, args...)...)
		cli.Stdin = strings.NewReader(input)
		out, err := cli.CombinedOutput()
		if err != nil {
			t.Fatalf("redis-cli: %v: %s", err, out)
		}
		return strings.NewReplacer(`error:"`, "", `"`, "", ",", " ", "null", "nil").Replace(strings.TrimSpace(string(out)))
	}
	lines, replies := tourAs(name)
	// redis-cli prints INFO as it is, and takes QUIT for itself unless it is an argument. It has a notice for a subscriber.
	for _, alone := range []string{"INFO", "QUIT", "SUBSCRIBE news", "PSUBSCRIBE news"} {
		i := slices.Index(lines, alone)
		checkTour(t, alone, run("", strings.Fields(alone)...), replies[i])
		lines, replies = slices.Delete(lines, i, i+1), slices.Delete(replies, i, i+1)
	}
	got := strings.Split(run(strings.Join(lines, "\n")+"\n"), "\n")
	if len(got) != len(lines) {
		t.Fatalf("%d replies to %d commands: %q", len(got), len(lines), got)
	}
	for i, line := range lines {
		checkTour(t, line, got[i], replies[i])
	}
}
