package script

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// A varint of ten bytes has bits beyond the 64th. Lowering the rights changed only those.
func TestRightsCannotBeSpelledSoThatTheyAreNotLowered(t *testing.T) {
	call := new(Builder).Eval([]byte("return redis.call('INCRBY', KEYS[1], 1000)"), [][]byte{[]byte("budget")}, nil, false)
	last := len(call) - 1
	call[last] |= 0x80
	call = append(append(call, bytes.Repeat([]byte{0x80}, 8)...), 2)
	if call.Validate() != nil {
		return
	}
	call.Calls().Restrict(func(o command.Owner) command.Owner { return o }, func([]byte) command.Access { return command.AccessSpend })
	if reply := new(Local).Run(quota.NewMachine(quota.Config{Chunks: 1}), call, epoch); reply.Code() == 0 {
		t.Errorf("a spender raised its budget to %v", reply)
	}
}

func TestAKeyThatIsWrittenInItsLastMillisecondStays(t *testing.T) {
	keys := bytes.Fields([]byte("a b"))
	for _, c := range []struct{ first, then string }{
		{"'HSET', 'a', 'f', 1", "redis.call('HSET', 'a', 'g', 1) redis.call('HSET', 'a', 'h', 1) return {redis.call('HLEN', 'a'), redis.call('PTTL', 'a')}"},
		{"'SET', 'a', 1.5", "redis.call('INCRBYFLOAT', 'a', 0.5) return {redis.call('INCR', 'a'), redis.call('PTTL', 'a')}"},
		{"'SET', 'a', 2", "redis.call('RENAME', 'a', 'b') return {redis.call('INCR', 'b'), redis.call('PTTL', 'b')}"},
	} {
		m, local := quota.NewMachine(quota.Config{Chunks: 1}), new(Local)
		run := func(source string, ms time.Duration) string {
			return local.Run(m, new(Builder).Eval([]byte(source), keys, nil, false), epoch+command.Time(ms*time.Millisecond)).String()
		}
		run("redis.call("+c.first+") redis.call('PEXPIRE', 'a', 5)", 0)
		if got, want := run(c.then, 5), command.AppendInts(nil, 3, 0).String(); got != want {
			t.Errorf("%s gave %s, not %s", c.then, got, want)
		}
		if left := run("return redis.call('EXISTS', 'a', 'b')", 6); left != "0" {
			t.Errorf("%s left %s keys for ever", c.then, left)
		}
	}
}

func TestAScriptNeverSeesAReplyThatWasCutShort(t *testing.T) {
	m := quota.NewMachine(quota.Config{Chunks: 1, OffHeap: true})
	defer m.Close()
	const source = "redis.call('SET', 'a', string.rep('x', 40000)) return #redis.call('MGET', 'a', 'a', 'a')[3]"
	if reply := new(Local).Run(m, new(Builder).Eval([]byte(source), [][]byte{[]byte("a")}, nil, false), epoch); reply.Code() != command.CodeAborted {
		t.Errorf("got %v", reply)
	}
}

func TestTheHoldsThatScriptsNameCountAsTheRunnersMemory(t *testing.T) {
	const maxBytes = 4 << 20
	const source = `local long = string.rep('h', 500)
		for round = 1, 16 do
			local args = {}
			for i = 1, 60 do
				for _, arg in ipairs({'RESERVE', KEYS[1], long .. round * 100 + i, 1, 1000}) do args[#args + 1] = arg end
			end
			redis.call('TH.ALL', unpack(args))
		end`
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	b := newBench(maxBytes)
	b.send("mallory", source, "first") // which makes the worker
	b.step()
	before := heap()
	for i := range 3000 {
		b.send("mallory", source, fmt.Sprint("k", i))
	}
	for range 50 {
		b.step()
	}
	if grown := heap() - before; grown > 2*maxBytes {
		t.Errorf("a runner of %d bytes has taken %d", maxBytes, grown)
	}
	b.send("ann", count, "a")
	if b.step(); len(b.replies["ann"]) != 1 || b.replies["ann"][0] != "1" {
		t.Errorf("another user has %v", b.replies["ann"])
	}
}

func TestScriptsThatFillTheRunnerMayStillNameAHold(t *testing.T) {
	b := newBench(1 << 20)
	const source = "return redis.call('TH.RESERVE', KEYS[1], 'hold', 0, 1000)[1]"
	for i := range 2000 {
		b.send("ann", source, fmt.Sprint("k", i))
	}
	for b.step(); !b.runner.Idle(); {
		b.step()
	}
	granted := 0
	for _, reply := range b.replies["ann"] {
		if reply == "1" {
			granted++
		}
	}
	if taken := b.runner.TakeTotals().Calls; taken == 2000 || uint64(granted) != taken {
		t.Errorf("of %d that were taken, %d ran", taken, granted)
	}
}
