package load

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/test/outside/history"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// A long log is a collection that clients at every process move on, through the whole round. Each step counts
// itself in another key, adds an entry and drops the oldest. So that count says exactly what the log must hold.
type logKind struct {
	name            string
	add, drop, list string // the arguments of redis.call
	ordered         bool
}

var logKinds = [...]logKind{
	{"list", "'RPUSH', log, entry(n)", "'LPOP', log", "'LRANGE', log, 0, -1", true},
	{"sorted-set", "'ZADD', log, n, entry(n)", "'ZREMRANGEBYSCORE', log, 0, old", "'ZRANGE', log, 0, -1", true},
	{"hash", "'HSET', log, entry(n), n", "'HDEL', log, entry(old)", "'HKEYS', log", false},
	{"set", "'SADD', log, entry(n)", "'SREM', log, entry(old)", "'SMEMBERS', log", false},
}

// A log keeps so many entries of 100 bytes, which is more than a string may have. It is deleted after so many steps.
const logEntries, logLife = 600, 1000

// The entries' names are in no order, so a hash or a set changes all over.
const logPrelude = `local log = KEYS[2]
local function entry(n) return redis.sha1hex(n) .. string.rep('-', 50) .. string.format('%010d', n) end
`

func (k logKind) eval(script string) []string {
	return []string{"EVAL", logPrelude + script, "2", "log:" + k.name + ":steps", "log:" + k.name}
}

func (k logKind) step() []string {
	return k.eval(fmt.Sprintf(`local n = redis.call('INCR', KEYS[1])
local old, age = n - %[1]d, (n - 1) %% %[2]d
if age == 0 then redis.call('DEL', log) elseif age >= %[1]d then redis.call(%[3]s) end
redis.call(%[4]s)
return n`, logEntries, logLife, k.drop, k.add))
}

// read gets the count, and then the number of each entry that is intact.
func (k logKind) read() []string {
	return k.eval(fmt.Sprintf(`local numbers = {tonumber(redis.call('GET', KEYS[1]) or 0)}
for i, item in ipairs(redis.call(%s)) do
  local n = tonumber(item:sub(91)) or 0
  numbers[i + 1] = item == entry(n) and n or 0
end
return numbers`, k.list))
}

// logSteps bounds a log's count, as for a tally.
type logSteps struct{ least, most atomic.Int64 }

// moveALog takes one step, or now and then reads a log back.
func (ld *Load) moveALog(conn *talk.Conn) {
	if ld.lull.Load() {
		return
	}
	i := rand.N(len(logKinds))
	if rand.N(8) == 0 {
		ld.readLog(conn, i)
		return
	}
	steps := &ld.logs[i]
	before := steps.least.Load()
	steps.most.Add(1)
	switch reply := conn.Do(logKinds[i].step()...); history.OutcomeOf(reply) {
	case history.Answered:
		ld.judgeLogSteps(i, reply, before+1)
		steps.least.Add(1)
		ld.ledger.Count("steps of long logs", 1)
	case history.Refused:
		steps.most.Add(-1)
	}
}

func (ld *Load) judgeLogSteps(i int, count string, least int64) {
	most := ld.logs[i].most.Load()
	ld.ledger.Of(13, 175).Expect(isAtLeast(count, least) && !isAtLeast(count, most+1),
		"the long %s has had %s steps, and not %d to %d", logKinds[i].name, count, least, most)
}

func (ld *Load) readLog(conn *talk.Conn, i int) (answered bool) {
	return ld.readLogSince(conn, i, ld.logs[i].least.Load())
}

// readLogSince wants the log as it was after at least so many steps.
func (ld *Load) readLogSince(conn *talk.Conn, i int, least int64) (answered bool) {
	kind := logKinds[i]
	reply := conn.Do(kind.read()...)
	if !talk.Answered(reply) {
		return false
	}
	words := strings.Fields(strings.Trim(reply, "[]"))
	ld.judgeLogSteps(i, words[0], least)
	ld.ledger.Of(175).Expect(kind.holds(history.Int(words[0]), words[1:]),
		"at process %d, the long %s has %d entries, or the wrong ones: %s", conn.Process, kind.name, len(words)-1, reply)
	return true
}

// holds reports whether these are the entries that so many steps leave.
func (k logKind) holds(steps int, entries []string) bool {
	var got, want []int
	for _, entry := range entries {
		got = append(got, history.Int(entry))
	}
	if !k.ordered {
		slices.Sort(got)
	}
	for n := max((steps-1)/logLife*logLife, steps-logEntries) + 1; n <= steps; n++ {
		want = append(want, n)
	}
	return slices.Equal(got, want)
}

// readLogs reads each of them at one of these processes.
func (ld *Load) readLogs(at []int, read func(conn *talk.Conn, i int) (answered bool)) {
	ld.readAll(at, len(logKinds), read)
}
