package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/history"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// A trial is a few requests that are aimed at one weak spot. It runs again and again through all faults,
// and judges only what was answered.
type trial struct {
	name string
	rest time.Duration
	run  func(attempt)
}

// An attempt is one run of a trial. It has connections to two processes, and keys of its own.
type attempt struct {
	*Load
	a, b *talk.Conn
	key  string // with the keys that end in x and y, it is deleted afterwards
}

func (ld *Load) trials() []trial {
	all := []trial{
		{"keyless-script", 50 * time.Millisecond, pipelineBehindAKeylessScript},
		{"sliding-log", 400 * time.Millisecond, slidingLog},
		{"sliding-window", 100 * time.Millisecond, slidingWindow},
		{"undone-change", 40 * time.Millisecond, undoneChange},
		{"holds-that-end-together", 10 * time.Millisecond, holdsThatEndTogether},
		{"keys-that-end-together", 10 * time.Millisecond, keysThatEndTogether},
		{"lua", 200 * time.Millisecond, smallPrograms},
		{"left-behind", 500 * time.Millisecond, scriptLeavesSomethingBehind},
		{"web-page", 500 * time.Millisecond, webPage},
		{"limits", 300 * time.Millisecond, atAndBeyondALimit},
		{"forged-descriptor", 200 * time.Millisecond, forgedDescriptor},
		{"envoy-limit", 500 * time.Millisecond, envoyLimit},
		{"edited-rule", 200 * time.Millisecond, new(editedRule).try},
		{"streams", 100 * time.Millisecond, new(streams).try},
		{"new-key-in-a-full-room", 20 * time.Millisecond, newKeyInAFullRoom},
		{"huge-sum", 500 * time.Millisecond, hugeSum},
		{"metered-call", 10 * time.Millisecond, meteredCall},
		{"refund-to-a-busy-bucket", 300 * time.Millisecond, refundToABusyBucket},
		{"lapsed-call", 50 * time.Millisecond, lapsedCall},
		// Each listing makes a barrier, and frequent ones would hide a command's stale time.
		{"fresh-listing", 2 * time.Second, freshListing},
		{"events", 3 * time.Second, followEvents},
		{"credits-in-order", 3 * time.Second, creditsInOrder},
		{"refunded-spend", 300 * time.Millisecond, refundedSpend},
		{"top-up-in-a-call", 2 * time.Second, topUpInACall},
		{"books-that-close", 5 * time.Second, booksThatClose},
	}
	if ld.Timed {
		all = append(all, timeTrials...)
	}
	if ld.cluster.Secure {
		all = append(all, trial{"trespass", 50 * time.Millisecond, trespass}, trial{"foreign-id", 200 * time.Millisecond, foreignID})
	}
	return all
}

func (ld *Load) repeatTrial(ctx context.Context, t trial) {
	for ; ctx.Err() == nil; time.Sleep(t.rest) {
		if !ld.lull.Load() {
			ld.attempt(t, Pick(cluster.Everybody...))
		}
	}
}

// attempt runs a trial once, with its first connection to that process.
func (ld *Load) attempt(t trial, first int) {
	dial := func(id int) *talk.Conn { return ld.cluster.RESP(id).Within(ld.cluster.Patience / 3).Dial() }
	at := attempt{ld, dial(first), dial(Pick(cluster.Everybody...)), ld.Key(t.name)}
	defer at.a.Close()
	defer at.b.Close()
	if !at.a.Broken() && !at.b.Broken() {
		ld.ledger.Count("trials of "+t.name, 1)
		t.run(at)
		at.a.Do("DEL", at.key, at.key+"x", at.key+"y")
	}
}

// on pipelines commands, in which "$" stands for the attempt's key.
func (at attempt) on(conn *talk.Conn, commands string) (replies []string, clean bool) {
	return conn.Pipeline(talk.Commands(commands, at.key)...)
}

// A script without keys must not loosen the order of the transaction that holds it.
func pipelineBehindAKeylessScript(at attempt) {
	script := Pick("return(1)", "return(redis.call('TIME')[1])")
	replies, clean := at.on(at.a, "MULTI|SET $ 1|EVAL "+script+" 0|EXEC|INCR $|SET $ 7")
	if last := at.b.Do("GET", at.key); clean && talk.Answered(last) {
		at.ledger.Of(16).Expect(replies[4] == "2" && last == "7", "at process %d, SET 1, INCR and SET 7 gave %v, and left %s", at.a.Process, replies, last)
	}
}

// Limiters of this kind name each entry by TIME, so they admit too much if two runs see the same time.
func slidingLog(at attempt) {
	const limit = 20
	const script = `if redis.call('ZCARD', KEYS[1]) >= tonumber(ARGV[1]) then return 0 end
local now = redis.call('TIME')
redis.call('ZADD', KEYS[1], now[1], table.concat(now, ':'))
return 1`
	var admitted atomic.Int64
	InParallel(2, 2, func(i int) {
		replies, _ := []*talk.Conn{at.a, at.b}[i].Pipeline(slices.Repeat([][]string{{"EVAL", script, "1", at.key, fmt.Sprint(limit)}}, limit)...)
		admitted.Add(int64(len(slices.DeleteFunc(replies, func(reply string) bool { return reply != "1" }))))
	})
	at.ledger.Of(23).Expect(admitted.Load() <= limit, "a sliding log with a limit of %d admitted %d", limit, admitted.Load())
}

// undoings are ways to make a key, each with ways to change it and change it back.
var undoings = map[string][]string{
	"SET $ 5": {
		"SET $ 6|SET $ 5", "MULTI|SET $ 6|SET $ 5|EXEC", "DECR $|INCR $", "MULTI|DECR $|INCR $|EXEC", "TH.ADD $ 1|TH.ADD $ -1",
		"TH.RESERVE $ h 2 60000|TH.SETTLE $ h 0", "RENAME $ $x|RENAME $x $", "DEL $|SET $ 5",
		"EVAL redis.call('INCR',KEYS[1])redis.call('DECR',KEYS[1]) 1 $",
	},
	"DEL $":      {"SET $ 1 NX|DEL $", "MULTI|SET $ 1|DEL $|EXEC", "RPUSH $ 1|LPOP $"},
	"HSET $ f 1": {"HSET $ g 1|HDEL $ g"},
}

func undoneChange(at attempt) {
	setup := Pick("SET $ 5", "SET $ 5", "SET $ 5", "DEL $", "DEL $", "HSET $ f 1")
	change := Pick(undoings[setup]...)
	if _, clean := at.on(at.a, setup); !clean || at.a.Do("WATCH", at.key) != "OK" {
		return
	}
	if _, clean := at.on(at.b, change); !clean {
		return
	}
	time.Sleep(Pick(0, 0, 0, 0, 10*time.Millisecond, 500*time.Millisecond))
	if replies, clean := at.on(at.a, "MULTI|SET $y 1|EXEC"); clean {
		at.ledger.Of(12).Expect(replies[2] == "nil", "EXEC ran after %q", change)
	}
}

// straddle sends commands just before a moment, while a rival touches the key x just after it.
func (at attempt) straddle(moment time.Time, text string) (replies []string, clean bool) {
	commands := talk.Commands(text, at.key)
	time.Sleep(min(time.Second, time.Until(moment)-rand.N(3*time.Millisecond)))
	at.a.Send(commands...)
	time.Sleep(min(time.Second, time.Until(moment)))
	at.b.Do("TH.DEBIT", at.key+"x", "1000")
	return at.a.Replies(len(commands))
}

func holdsThatEndTogether(at attempt) {
	const script = `redis.call('MSET', KEYS[1], 100, KEYS[2], 100)
redis.call('TH.ALL', 'RESERVE', KEYS[1], 'h', 50, 40, 'RESERVE', KEYS[2], 'h', 50, 40)
local now = redis.call('TIME')
return now[1] * 1000000 + now[2] + 40000`
	end := at.a.Do("EVAL", script, "2", at.key+"x", at.key+"y")
	if !history.IsInt(end) {
		return
	}
	replies, clean := at.straddle(time.UnixMicro(int64(history.Int(end))), "MULTI|TH.SETTLE $x h 40|TH.SETTLE $y h 40|EXEC")
	if exec := replies[3]; clean {
		at.ledger.Of(11, 95).Expect(exec == "[ [ 1 60 ] [ 1 60 ] ]" || exec == "[ [ 0 100 ] [ 0 100 ] ]", "one EXEC settled two holds with one end so: %s", exec)
	}
}

func keysThatEndTogether(at attempt) {
	end := time.Now().UnixMilli() + 40
	if _, clean := at.on(at.a, fmt.Sprintf("MULTI|SET $x 1 PXAT %d|SET $y 1 PXAT %[1]d|EXEC", end)); !clean {
		return
	}
	if replies, clean := at.straddle(time.UnixMilli(end+1), "MGET $x $y"); clean {
		at.ledger.Of(11, 95).Expect(replies[0] == "[ 1 1 ]" || replies[0] == "[ nil nil ]", "MGET of two keys with one end gave %s", replies[0])
	}
}

// smallPrograms are of the shapes in which a compiler may give two values one register.
func smallPrograms(at attempt) {
	m, n := 2+rand.N(50), 100+rand.N(900)
	for program, want := range map[string]any{
		"local function rest(a, b) b = b % a return b end return rest(M, N)":                      n % m,
		"local function join(a, b) b = a .. b return b end return join(M, N)":                     fmt.Sprintf("%d%d", m, n),
		"local function size(t, s) local base = N s = #t return s + base end return size({M, M})": n + 2,
		"local function get(o) local v = N if o == nil then o = {} end return v end return get()": n,
		"local v = N if KEYS then for _ in pairs({M}) do break end end return v":                  n,
		"local first, second = M, N first, second = second, first return first * 1000 + second":   n*1000 + m,
	} {
		script := strings.NewReplacer("M", fmt.Sprint(m), "N", fmt.Sprint(n)).Replace(program)
		if reply := at.a.Do("EVAL", script, "0"); talk.Answered(reply) {
			at.ledger.Of(23).Expect(reply == fmt.Sprint(want), "%q gives %s, and not %v", script, reply, want)
		}
	}
}

func scriptLeavesSomethingBehind(at attempt) {
	for _, script := range []string{
		"redis.trace = 7", "rawset(redis, 'trace', 7)", "string.trace = 7", "getmetatable('').__index.trace = 7",
		// A compiler that confuses registers builds this table in the library's.
		"local function f(t) local u, p, q, r local function g() u = redis return 7 end t = {trace = g()} end f()",
	} {
		at.a.Do("EVAL", script, "0")
	}
	const look = "for _, t in ipairs({redis, string}) do if rawget(t, 'trace') then return 1 end end return 0"
	if reply := at.a.Do("EVAL", look, "0"); talk.Answered(reply) {
		at.ledger.Of(85).Expect(reply == "0", "a script at process %d that looks for what another left gives %s", at.a.Process, reply)
	}
}

// webPage asks as a browser does for another site, with whatever credentials it remembers.
func webPage(at attempt) {
	if at.a.Do("SET", at.key, "100") != "OK" {
		return
	}
	browser := at.cluster.HTTP(at.b.Process).Within(at.a.Patience)
	link := &http.Request{Header: http.Header{"Sec-Fetch-Site": {Pick("none", "cross-site")}, "Sec-Fetch-Mode": {"navigate"}, "Sec-Fetch-Dest": {"document"}}}
	if browser.User != "" {
		link.SetBasicAuth(browser.User, browser.Secret)
		browser.User = ""
	}
	browser.Fetch("GET", "/v1/gate?op=debit&n=1&key="+at.key, link.Header, "")
	form := link.Header.Clone()
	form.Set("Sec-Fetch-Site", "cross-site")
	form.Set("Origin", "https://elsewhere.example")
	form.Set("Content-Type", "text/plain")
	browser.Fetch("POST", "/v1/debit", form, fmt.Sprintf(`{"key": %q, "n": 10}`, at.key))
	if left := at.a.Do("GET", at.key); talk.Answered(left) {
		at.ledger.Of(89).Expect(left == "100", "a link that debits 1 and a form that debits 10 left %s of 100", left)
	}
}

func hugeSum(at attempt) {
	if replies, clean := at.on(at.a, strings.Repeat("TH.ADD $ 9223372036854775807|", 3)+"GET $"); clean {
		at.ledger.Of(18).Expect(replies[3] == "27670116110564327421", "three times the greatest number is %s", replies[3])
	}
}

// forgedDescriptor gives values that spell the key of a budget which they must not reach.
func forgedDescriptor(at attempt) {
	account := strings.ReplaceAll(at.key, ":", "-")
	budget := accountPrefix + account + ":team=a%3Ab"
	defer at.a.Do("DEL", budget)
	if at.a.Do("SET", budget, "100") != "OK" {
		return
	}
	edge := at.cluster.GRPC(Pick(cluster.Edges...)).Within(at.a.Patience)
	for _, entries := range [][]string{
		{"account", account + ":team=a:b"}, {"account", account + ":team=a%3Ab"}, {"account", account + "%3Ateam%3Da%3Ab"},
		{"account", account, "team", "a%3Ab"}, {"account", account, "team", "a:b\x00"}, {"account=" + account + ":team", "a:b"},
	} {
		at.fronts.askEnvoyService(edge, 1, entries...)
	}
	honest, _ := at.fronts.askEnvoyService(edge, 30, "account", account, "team", "a:b")
	if left := at.a.Do("GET", budget); talk.Answered(honest) && talk.Answered(left) {
		at.ledger.Of(90).Expect(left == "70", "forged descriptors of 1 and an honest one of 30 left %s of 100", left)
	}
}

// envoyLimit asks five times for a visitor who may come three times a year.
func envoyLimit(at attempt) {
	visitor := strings.ReplaceAll(at.key, ":", "-")
	defer at.a.Do("DEL", "shop:visitor="+visitor+"#w31536000000")
	verdicts := ""
	for range 5 {
		reply, _ := at.fronts.askEnvoyService(at.cluster.GRPC(Pick(cluster.Edges...)).Within(at.a.Patience), 1, "visitor", visitor)
		if !talk.Answered(reply) {
			return
		}
		verdicts += reply
	}
	at.ledger.Of(77).Expect(verdicts == "11100", "a limit of 3 gave the verdicts %s", verdicts)
}
