package script

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

const logEntries = 20_000

// logbook runs scripts on a machine with values of the real size.
type logbook struct {
	testing.TB
	m     *quota.Machine
	local Local
	last  *task
}

func newLogbook(t testing.TB) *logbook {
	m := quota.NewMachine(quota.Config{Chunks: 1, OffHeap: true})
	t.Cleanup(m.Close)
	return &logbook{TB: t, m: m}
}

func (l *logbook) eval(source, keys string, args ...any) string {
	call := new(Builder).Eval([]byte(source), bytes.Fields([]byte(keys)), bytes.Fields(fmt.Appendln(nil, args...)), false)
	l.last = newTask(Request{Command: call})
	return l.local.run(l.m, l.last, epoch).String()
}

func (l *logbook) expect(want, source, keys string, args ...any) {
	l.Helper()
	if got := l.eval(source, keys, args...); got != want {
		l.Fatalf("%s\ngave %.200s, and not %s", source, got, want)
	}
}

// fill gives a key entries of 40 bytes, at times from 1.7e12 on.
func (l *logbook) fill(add, key string, entries int) {
	for from := 0; from < entries; from += 500 {
		l.expect("nil", `local args = {}
			for i = ARGV[2] + 1, ARGV[2] + 500 do
				if ARGV[1] == 'zadd' or ARGV[1] == 'hset' then args[#args + 1] = 1.7e12 + i end
				args[#args + 1] = struct.pack('Bc0I', 35, redis.sha1hex(i):sub(6), 1)
			end
			redis.call(ARGV[1], KEYS[1], unpack(args))`, key, add, from)
	}
}

const slideLog = `redis.call('zremrangebyscore', KEYS[1], 0, 1.7e12 + ARGV[1] - ARGV[2])
	redis.call('zadd', KEYS[1], 1.7e12 + ARGV[1], redis.sha1hex(ARGV[1]))
	redis.call('pexpire', KEYS[1], 1e8)
	return redis.call('zcard', KEYS[1])`

func TestAChangeToALongLogCostsAPartOfIt(t *testing.T) {
	t.Parallel()
	l := newLogbook(t)
	for add, step := range map[string]string{
		"zadd":  slideLog,
		"rpush": `redis.call('lpush', KEYS[1], ARGV[1]) redis.call('ltrim', KEYS[1], 0, ARGV[2] - 1) redis.call('expire', KEYS[1], 60) return redis.call('llen', KEYS[1])`,
		"hset":  `redis.call('hdel', KEYS[1], 1.7e12 + ARGV[1] - ARGV[2]) redis.call('hset', KEYS[1], 1.7e12 + ARGV[1], 1) return redis.call('hlen', KEYS[1])`,
	} {
		l.fill(add, add, logEntries)
		for now := logEntries + 1; now < logEntries+200; now++ {
			l.expect("20000", step, add, now, logEntries)
			if bytes, steps := len(l.last.commit), l.local.w.spent(); bytes > 16<<10 || now > logEntries+1 && steps > 10_000 {
				t.Fatalf("after %s, a step took a commit of %d bytes, and %d steps", add, bytes, steps)
			}
		}
	}
}

func TestAScriptCanReadALongLogBack(t *testing.T) {
	t.Parallel()
	l := newLogbook(t)
	l.fill("zadd", "log", logEntries)
	l.expect("20000", `local young, log = 0, redis.call('zrange', KEYS[1], 0, -1, 'withscores')
		for i = 2, #log, 2 do if tonumber(log[i]) > 1.7e12 then young = young + 1 end end
		return young`, "log")
	t.Log(l.local.w.spent(), "steps with scores")
	l.expect("[20000 20000 0]", `local permits = 0
		for _, member in ipairs(redis.call('zrangebyscore', KEYS[1], 0, 2e12)) do
			local id, n = struct.unpack('Bc0I', member)
			permits = permits + n
		end
		return {permits, redis.call('zremrangebyscore', KEYS[1], 0, 2e12), redis.call('exists', KEYS[1])}`, "log")
	t.Log(l.local.w.spent(), "steps to unpack")
}

func TestReadingALogBuysNoEndlessWork(t *testing.T) {
	t.Parallel()
	l := newLogbook(t)
	l.fill("rpush", "log", logEntries)
	const read = "local log = redis.call('lrange', KEYS[1], 0, -1) "
	l.expect("ERR script stopped: it took more than 1048576 steps", read+"while true do end", "log")
	l.expect("ERR script stopped: it allocated more than 8 MiB", read+"return #string.rep('x', 7e6)", "log")
	l.expect("ERR script stopped: a list may have at most 65535 elements", read+"for i = 20001, 7e4 do log[i] = true end", "log")
}

func TestACollectionStopsAtItsLimits(t *testing.T) {
	t.Parallel()
	const tooMany = "ERR a hash, list, set or sorted set may take at most 2097152 bytes and 65000 entries"
	const push = `local all = {} for i = 1, ARGV[1] do all[i] = string.rep('x', ARGV[2]) end return redis.call('rpush', KEYS[1], unpack(all))`
	l := newLogbook(t)
	for key, c := range map[string]struct{ pushes, elements, bytes int }{"a": {52, 1, 40_000}, "b": {52, 1, 40_000}, "c": {13, 5000, 0}} {
		for i := range c.pushes {
			l.expect(fmt.Sprint((i+1)*c.elements), push, key, c.elements, c.bytes)
		}
		l.expect(tooMany, push, key, 1, c.bytes)
		l.expect(fmt.Sprint(c.pushes*c.elements), "return redis.call('llen', KEYS[1])", key)
	}
	l.expect("ERR a value may take at most 49152 bytes", push, "d", 1, 50_000)
	l.expect("1", "return 1", "a b")
	l.expect("ERR the keys of one command may hold at most 524288 bytes in all, and 4194304 more in large collections", "return 1", "a b c")
}

func TestAUnionThatIsTooLargeNamesTheLimitOnWrites(t *testing.T) {
	t.Parallel()
	l := newLogbook(t)
	for i := range 3 {
		l.expect("1", "return redis.call('zadd', KEYS[1], 0, ARGV[1]:rep(40000))", "log", i)
	}
	l.expect("ERR the writes and the reply of one command may take at most 65536 bytes and 1024 operations",
		"return redis.call('zunionstore', KEYS[2], 1, KEYS[1])", "log copy")
}

// BenchmarkLog includes the machine's part. With many logs, none is in the runner's cache when its turn comes.
func BenchmarkLog(b *testing.B) {
	for _, c := range []struct{ logs, entries int }{{1, 500}, {1, logEntries}, {16, logEntries}} {
		b.Run(fmt.Sprintf("%d of %d", c.logs, c.entries), func(b *testing.B) {
			l := newLogbook(b)
			for i := range c.logs * c.entries {
				l.eval(slideLog, fmt.Sprint(i%c.logs), i, c.logs*c.entries)
				l.m.Recycle(l.m.TakeChanges())
			}
			for i := c.logs * c.entries; b.Loop(); i++ {
				l.expect(fmt.Sprint(c.entries), slideLog, fmt.Sprint(i%c.logs), i, c.logs*c.entries)
				l.m.Recycle(l.m.TakeChanges())
			}
			b.ReportMetric(float64(len(l.last.commit)), "commit-bytes")
		})
	}
}

func TestSixLogsThatGrowTogetherReachTheirLimit(t *testing.T) {
	m, local := quota.NewMachine(quota.Config{Chunks: 1, OffHeap: true}), new(Local)
	defer m.Close()
	for i := range 400 {
		call := new(Builder).Eval([]byte("for _, k in ipairs(KEYS) do redis.call('ZADD', k, 1, ARGV[1]) end"), words("a b c d e f"), words(fmt.Sprintf("%036d", i)), false)
		if reply := local.Run(m, call, epoch); reply.Code() != 0 {
			t.Fatalf("entry %d gets %v", i, reply)
		}
	}
}
