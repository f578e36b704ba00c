package script

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/draft"
	"github.com/tallyhouse/tallyhouse/internal/state/script/values"
)

func words(text string) [][]byte { return bytes.Fields([]byte(text)) }

func onValues(line string) command.Command {
	return new(Builder).Command(values.Lookup(words(line)[0]), words(line))
}

func transaction(parts ...command.Command) command.Command {
	return append(command.AppendGroup(nil, command.KindMulti, len(parts)), slices.Concat(parts...)...)
}

// runInDraft runs commands as one job, and commits none of them.
func runInDraft(w *worker, m *quota.Machine, stamp command.Time, commands ...command.Command) []*task {
	var j job
	for _, c := range commands {
		j.tasks = append(j.tasks, newTask(Request{Command: c}))
	}
	j.load(w.draft, m, stamp)
	j.run(w)
	return j.tasks
}

// The bench's clock stands still, and its rounds are as full as can be.
func TestASlidingLogAdmitsItsLimit(t *testing.T) {
	const source = `local now = redis.call('TIME')
		if redis.call('ZCARD', KEYS[1]) >= 20 then return 0 end
		redis.call('ZADD', KEYS[1], now[1], now[1] .. now[2])
		return 1`
	b := newBench(1 << 20)
	for range 10 {
		for range 7 {
			b.send("ann", source, "log")
		}
		b.step()
	}
	if replies := b.replies["ann"]; len(replies) != 70 || slices.Index(replies, "0") != 20 {
		t.Errorf("a limit of 20 gave %v", replies)
	}
}

// A connection's scripts that wait for one key reach the runner as one transaction.
func TestScriptsOfOneTransactionAreToldDifferentTimes(t *testing.T) {
	script := new(Builder).Eval([]byte("local now = redis.call('TIME') return redis.call('ZADD', KEYS[1], 0, now[1] .. now[2])"), words("log"), nil, false)
	m, three := quota.NewMachine(quota.Config{Chunks: 1}), transaction(script, script, script)
	for range 2 { // at one stamp
		for _, task := range runInDraft(newWorker(), m, epoch, three, three) {
			if reply := task.answer(apply(m, task.commit, epoch)); reply.String() != "[1 1 1]" {
				t.Fatalf("three scripts added %v new entries", reply)
			}
		}
	}
}

func TestATransactionFailsIfAWriteHasPassedTheTimeOfItsFirstScript(t *testing.T) {
	script := new(Builder).Eval([]byte("redis.call('SET', KEYS[1], 1) return redis.call('TIME')"), words("k"), nil, false)
	m, local := quota.NewMachine(quota.Config{Chunks: 1}), new(Local)
	local.Run(m, script, epoch-command.Second)
	task := runInDraft(newWorker(), m, epoch, transaction(script, script, script))[0]
	rival := local.Run(m, script, epoch)
	if !apply(m, task.commit, epoch).NeedsRunner() {
		t.Errorf("%v took effect after %v", task.reply, rival)
	}
}

func TestScriptsThatNeverRunDoNotAddUpToALaterTime(t *testing.T) {
	scripts := slices.Repeat([]command.Command{new(Builder).Eval([]byte("return 0"), words("k"), nil, false)}, 100)
	failing := transaction(append([]command.Command{new(Builder).Guard(words("k"), []command.Version{{Time: 1}})}, scripts...)...)
	if tasks := runInDraft(newWorker(), quota.NewMachine(quota.Config{Chunks: 1}), epoch, failing, failing); tasks[1].reply != nil {
		t.Error("one job took two transactions that had time for scripts which they never ran")
	}
}

func TestTimeStandsStillInAScriptThatDropsHolds(t *testing.T) {
	const source = `local t = redis.call('TIME')
		local ms = t[1] * 1000 + math.floor(t[2] / 1000)
		for i = 1, 5 do
			redis.call('TH.RESERVE', KEYS[1], 'h', 0, 1000)
			redis.call('DEL', KEYS[1])
		end
		redis.call('SET', KEYS[1], 'x', 'PXAT', ms)`
	cmd := transaction(new(Builder).Eval([]byte(source), words("k"), nil, false), command.Op{Kind: command.KindGet, Key: []byte("k")}.Append(nil))
	for early := range command.Time(8) {
		reply := new(Local).Run(quota.NewMachine(quota.Config{Chunks: 1}), cmd, epoch+command.Millisecond-1-early)
		if reply.String() != `[nil "x"]` {
			t.Errorf("%d ns before the last of a millisecond: %v", early, reply)
		}
	}
}

func TestAWriteOfAValueSurvivesABarrier(t *testing.T) {
	for line, survives := range map[string]bool{"set k text": true, "hset k f 1": true, "set k text px 5": true, "set k text pxat 1900000000000": false} {
		m := quota.NewMachine(quota.Config{Chunks: 1})
		task := runInDraft(newWorker(), m, epoch, onValues(line))[0]
		m.Barrier(epoch + command.Second)
		if reply := apply(m, task.commit, epoch); reply.NeedsRunner() == survives {
			t.Errorf("%s gave %v", line, reply)
		}
	}
}

func TestARefusalForSizeStandsOnlyWhileTheKeysAreLarge(t *testing.T) {
	m, local := quota.NewMachine(quota.Config{Chunks: 1}), new(Local)
	var keys [][]byte
	for len(keys)*3000 <= draft.MaxDraftBytes {
		keys = append(keys, fmt.Append(nil, "k", len(keys)))
		local.Run(m, onValues(fmt.Sprintf("set %s %s", keys[len(keys)-1], strings.Repeat("x", 3000))), epoch)
	}
	cmd := new(Builder).Eval([]byte("return 1"), keys, nil, false)
	if reply := local.Run(m, cmd, epoch); reply.Code() != command.CodeAborted {
		t.Fatalf("large keys gave %v", reply)
	}
	stale := runInDraft(newWorker(), m, epoch, cmd)[0]
	apply(m, command.Op{Kind: command.KindDel, Key: keys[7]}.Append(nil), epoch)
	if reply := stale.answer(apply(m, stale.commit, epoch)); !reply.NeedsRunner() {
		t.Errorf("once a key is deleted it gave %v", reply)
	}
}

func TestAReadersScriptStoresNothing(t *testing.T) {
	m, call := quota.NewMachine(quota.Config{Chunks: 1}), new(Builder).Eval([]byte("return 'long'"), words("k"), nil, false)
	call = command.AppendNumbered(nil, call, command.NewSessionID(epoch, 1), 1, 0)
	call.Calls().Restrict(func(o command.Owner) command.Owner { return o }, func([]byte) command.Access { return command.AccessRead })
	if reply := new(Local).Run(m, call, epoch); reply.String() != `"long"` || m.ChangedBytes() != 0 {
		t.Errorf("it gave %v, and changed %d bytes", reply, m.ChangedBytes())
	}
}

func TestAnExecDependsOnItsVersionsUntilItCommits(t *testing.T) {
	add := command.Op{Kind: command.KindAdd, Key: []byte("k")}.Append(nil) // of nothing
	watch := command.Op{Kind: command.KindWatch, Key: []byte("k")}.Append(nil)
	exec := func(watched command.Reply) command.Command {
		version, _ := watched.Version()
		return transaction(new(Builder).Guard(words("k"), []command.Version{version}), onValues("set other text"))
	}
	m, behind := quota.NewMachine(quota.Config{Chunks: 1}), quota.NewMachine(quota.Config{Chunks: 1})
	apply(m, add, epoch)
	apply(behind, add, epoch)
	cmd := exec(apply(m, watch, epoch))
	if task := runInDraft(newWorker(), behind, epoch, cmd)[0]; !apply(m, task.commit, epoch).NeedsRunner() {
		t.Errorf("a replica that had yet to see the WATCH answered %v", task.reply)
	}
	task := runInDraft(newWorker(), m, epoch, cmd)[0]
	if apply(m, add, epoch); !apply(m, task.commit, epoch).NeedsRunner() {
		t.Errorf("it answered %v after a write between its draft and its commit", task.reply)
	}
	task = runInDraft(newWorker(), m, epoch, cmd)[0]
	apply(m, command.Op{Kind: command.KindIncrBy, Key: []byte("k"), N: 1}.Append(nil), epoch+command.Second)
	if reply := task.answer(apply(m, task.commit, epoch)); reply.String() != "nil" {
		t.Errorf("more writes should not keep it from failing, but it gave %v", reply)
	}
}

// No command is known to lead to one, so this test gives the worker a task that was never validated.
func TestAnInvalidCommitFailsItsCommand(t *testing.T) {
	m := quota.NewMachine(quota.Config{Chunks: 1})
	invalid := command.Op{Kind: command.KindDebit, Key: []byte("k"), N: 1, Flags: command.FlagGT}.Append(nil)
	task := runInDraft(newWorker(), m, epoch, invalid)[0]
	if _, err := task.commit.ValidTouches(nil); err != nil || !strings.HasPrefix(task.reply.String(), textBroken) {
		t.Errorf("it gave %v, and the log would say: %v", task.reply, err)
	}
}

// No command is known to panic either, so this test gives the worker a task that has lost its reads.
func TestAPanicInARunFailsItsCommand(t *testing.T) {
	m, w := quota.NewMachine(quota.Config{Chunks: 1}), newWorker()
	j := job{tasks: []*task{{command: command.Op{Kind: command.KindWatch, Key: []byte("k")}.Append(nil)}}}
	j.load(w.draft, m, epoch)
	if j.run(w); !strings.HasPrefix(j.tasks[0].reply.String(), textBroken) {
		t.Errorf("it gave %v", j.tasks[0].reply)
	}
	if next := runInDraft(w, m, epoch, onValues("set k text"))[0]; next.reply.String() != "OK" {
		t.Errorf("the next command gave %v", next.reply)
	}
}

func TestALifeBeginsWhenItsCommitRuns(t *testing.T) {
	expire, pttl := command.Op{Kind: command.KindExpire, Key: []byte("k"), TTLMs: 5000}, command.Op{Kind: command.KindPTTL, Key: []byte("k")}
	for before, c := range map[string]command.Command{
		"strlen k": onValues("set k text nx px 5000"), "set k text": onValues("getex k px 5000"), "set k 1": onValues("increx k px 5000"), "hset k f 1": expire.Append(nil),
		"set k text px 900": command.Op{Kind: expire.Kind, Key: expire.Key, TTLMs: 5000, Flags: command.FlagGT}.Append(nil), "set k old px 5000": onValues("set k new px 5000"),
	} {
		m, late := quota.NewMachine(quota.Config{Chunks: 1}), epoch.PlusMs(75)
		new(Local).Run(m, onValues(before), epoch)
		commit := runInDraft(newWorker(), m, epoch, c)[0].commit
		if reply := apply(m, commit, late); reply.NeedsRunner() {
			t.Fatalf("after %s, the commit failed", before)
		}
		if left := apply(m, pttl.Append(nil), late).String(); left != "5000" {
			t.Errorf("after %s, a life of 5000 ms begins with %s", before, left)
		}
	}
}
