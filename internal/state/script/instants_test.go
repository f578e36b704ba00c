package script

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

// instants makes histories of transactions on two keys, in which everything lives a
// millisecond or two and every stamp is within a step or two of where something ends.
type instants struct {
	*rand.Rand
	t  *testing.T
	ms int64
	// drafter gets commits that were made in rounds, perhaps long before. direct gets
	// each command whose commit succeeded, alone and at the commit's time.
	drafter, direct *quota.Machine
	worker          *worker
	local           *Local
	watched         command.Version
}

var tinyMachine = quota.Config{Chunks: 1}

func oneOf[T any](in *instants, choices ...T) T { return choices[in.IntN(len(choices))] }

func (in *instants) stamp() command.Time {
	return epoch.PlusMs(in.ms+oneOf[int64](in, 0, 0, 0, 1, 2)) + oneOf[command.Time](in, 0, 0, 1, -1, -2, -3, 1000, -1000, -1001, -999, -2000)
}

// line is a command that the state machine knows.
func (in *instants) line() string {
	line := oneOf(in, "TH.RESERVE K H N L", "TH.RESERVE K H N L", "TH.RESERVE K H 0 L", "TH.SETTLE K H N", "TH.ALL RESERVE a H N L RESERVE b H N L",
		"SET K 9", "SET K 9", "SET K 9 PX L", "SET K 9 PXAT AT", "PEXPIRE K L", "PEXPIREAT K AT", "PERSIST K", "DEL K", "GETDEL K", "TH.ADD K N",
		"GET K", "MGET a b", "PTTL K", "TH.DEBIT K N", "TH.TAKE K 1 3 L", "TH.WINDOW K 1 3 L", "TH.ONCE id L INCRBY K 1")
	return in.fill(line)
}

func (in *instants) fill(line string) string {
	fields := strings.Fields(line)
	for i, field := range fields {
		if value, ok := map[string]any{
			"K": oneOf(in, "a", "b"), "H": oneOf(in, "g", "h"), "N": in.IntN(4), "L": 1 + in.IntN(2),
			"AT": int64(epoch/command.Millisecond) + in.ms + in.Int64N(3) - 1,
		}[field]; ok {
			fields[i] = fmt.Sprint(value)
		}
	}
	return strings.Join(fields, " ")
}

func (in *instants) valueLine() string {
	return in.fill(oneOf(in, "SET K x PXAT AT", "SET K x PX L", "SET K x", "APPEND K 1", "HSET K f N", "RENAME a b", "GETEX K PX L", "INCRBYFLOAT K 1"))
}

func (in *instants) plain() command.Command {
	args := words(in.line())
	cmd, err := new(syntax.Translator).Translate(syntax.Lookup(args[0]), args[1:], nil)
	if err != nil {
		in.t.Fatalf("%s: %v", args, err)
	}
	return cmd
}

func (in *instants) part() command.Command {
	const runEach = `local replies = {}
		for i, line in ipairs(ARGV) do
			local args = {}
			for word in string.gmatch(line, '%S+') do args[#args + 1] = word end
			replies[i] = redis.pcall(unpack(args))
		end
		return replies`
	switch in.IntN(8) {
	case 0, 1, 2:
		return in.plain()
	case 3:
		return onValues(in.valueLine())
	case 4:
		return command.Op{Kind: command.KindWatch, Key: []byte("a"), N: in.Int64N(2)}.Append(nil)
	}
	var lines [][]byte
	for range 1 + in.IntN(5) {
		lines = append(lines, []byte(oneOf(in, in.line(), in.line(), in.line(), in.valueLine(), "TIME")))
	}
	return new(Builder).Eval([]byte(runEach), words("a b id"), lines, false)
}

func (in *instants) transaction() command.Command {
	parts := []command.Command{new(Builder).Eval([]byte("return 0"), nil, nil, false)}
	if in.IntN(5) == 0 {
		parts[0] = new(Builder).Guard(words("a"), []command.Version{in.watched})
	}
	for range 1 + in.IntN(4) {
		parts = append(parts, in.part())
	}
	return transaction(parts...)
}

// meddle does to both machines what may come between a draft and its commit.
func (in *instants) meddle() {
	stamp, cmd := in.stamp(), in.plain()
	switch in.IntN(5) {
	case 0:
		in.drafter.Barrier(stamp)
		in.direct.Barrier(stamp)
		in.drafter.SweepAll()
		return
	case 1:
		in.drafter = in.reloaded(in.drafter)
		return
	case 2:
		cmd = command.Op{Kind: command.KindWatch, Key: []byte("a"), N: in.Int64N(2)}.Append(nil)
	}
	got, want := apply(in.drafter, cmd, stamp), apply(in.direct, cmd, stamp)
	if !bytes.Equal(got, want) {
		in.t.Fatalf("%v gave %v, and on the other machine %v", cmd, got, want)
	}
	if version, ok := got.Version(); ok && cmd.Kind() == command.KindWatch {
		in.watched = version
	}
}

func saved(m *quota.Machine) (chunks [][]byte) {
	filter := entry.FilterForState(m.Moment())
	for i := range tinyMachine.SavedChunks() {
		var copied, kept, name, value []byte
		for copier, done := m.Copy(i), false; !done; {
			copied, done = copier.Step(copied)
		}
		for len(copied) > 0 {
			name, value, copied = entry.Cut(copied)
			kept = filter.Append(kept, name, value)
		}
		chunks = append(chunks, kept)
	}
	return chunks
}

func (in *instants) reloaded(m *quota.Machine) *quota.Machine {
	loaded := quota.NewMachine(tinyMachine)
	loaded.Resume(m.Moment())
	for i, chunk := range saved(m) {
		if err := loaded.Load(i, chunk); err != nil {
			in.t.Fatal(err)
		}
	}
	if err := loaded.Loaded(); err != nil {
		in.t.Fatal(err)
	}
	return loaded
}

// round runs a job again and again until it has no task left, as a runner does.
func (in *instants) round() {
	var j job
	for range 1 + in.IntN(3) {
		j.tasks = append(j.tasks, newTask(Request{Command: in.transaction()}))
	}
	for len(j.tasks) > 0 {
		j.load(in.worker.draft, in.drafter, in.stamp())
		j.run(in.worker)
		var left []*task
		for i, t := range j.tasks {
			meddled := in.IntN(4) == 0
			if meddled {
				in.meddle()
			}
			if t.reply == nil || !in.commit(t, i == 0 && !meddled) {
				t.reply, left = nil, append(left, t)
			}
		}
		j = job{tasks: left}
	}
}

func (in *instants) commit(t *task, mustSucceed bool) (succeeded bool) {
	if _, err := t.commit.ValidTouches(nil); err != nil || bytes.Contains(t.reply, []byte(textBroken)) {
		in.t.Fatalf("%v gave %v, and the log would say: %v", t.command, t.reply, err)
	}
	if apply(in.drafter, t.commit, in.stamp()).NeedsRunner() {
		if mustSucceed {
			in.t.Fatalf("the commit of %v failed for no reason", t.command)
		}
		return false
	}
	head := command.NewReader(t.commit[1:])
	if want := in.alone(t, head.CommitHead()); !bytes.Equal(t.reply, want) {
		in.t.Fatalf("%v gave %v, and by itself %v", t.command, t.reply, want)
	}
	sameEntries := func(a, b []byte) bool { return entry.Digester{}.Entries(a) == entry.Digester{}.Entries(b) }
	if !slices.EqualFunc(saved(in.drafter), saved(in.direct), sameEntries) {
		in.t.Fatalf("%v left %x, and by itself %x", t.command, saved(in.drafter), saved(in.direct))
	}
	return true
}

// alone runs a command on the direct machine, at the time of its commit.
func (in *instants) alone(t *task, head command.CommitHead) command.Reply {
	twin := newTask(Request{Command: t.command})
	if head.Timeless {
		twin.ticks = 0 // no script asked for the time
	}
	return in.local.run(in.direct, twin, head.Stamp-head.Lead)
}

func FuzzInstants(f *testing.F) {
	for seed := range uint64(150) {
		f.Add(seed)
	}
	w, local := newWorker(), new(Local)
	f.Fuzz(func(t *testing.T, seed uint64) {
		in := instants{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, worker: w, local: local}
		in.drafter, in.direct = quota.NewMachine(tinyMachine), quota.NewMachine(tinyMachine)
		for range 20 {
			in.ms += oneOf[int64](&in, 0, 0, 1)
			in.meddle()
			in.round()
		}
	})
}
