package session

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// spitefulCluster is spec/packs.pml with the real client: any copy may be delayed, passed, refused, or run after its link has broken.
// A command's tag is its index in asked. A write has that for its amount, or for its program.
type spitefulCluster struct {
	*script
	dice *rand.Rand
	// trouble is the chance of each kind of accident.
	trouble float64
	// hasIDs gives some writes an id, so that a refusal can make them void.
	hasIDs bool
	asked  []asked

	// held have yet to be judged. Nobody hears of the lost ones.
	held, lost []wired
	kept       map[command.Numbering]command.Reply
	// ran has the writes that have run on each key, in order.
	ran map[string][]uint64
}

type asked struct {
	keys  []string
	reads bool
}

func (f *spitefulCluster) accident() bool { return f.dice.Float64() < f.trouble }

// ask makes a command on the keys of one connection. Those that use its key 0 need a runner.
func (f *spitefulCluster) ask(connection int) (tag uint64, cmd command.Command) {
	tag = uint64(len(f.asked))
	var a asked
	key := func() []byte {
		a.keys = append(a.keys, fmt.Sprint(connection, ":", f.dice.IntN(4)+f.dice.IntN(3)))
		return []byte(a.keys[len(a.keys)-1])
	}
	write := func() command.Command {
		return command.Op{Kind: command.KindIncrBy, Key: key(), N: int64(tag)}.Append(nil)
	}
	switch kind := f.dice.IntN(20); {
	case kind == 0:
		cmd = command.Call{Program: fmt.Append(nil, tag)}.Append(nil, [][]byte{key()})
	case kind < 5:
		cmd = multi(write(), write())
	case kind < 11:
		cmd, a.reads = get(string(key())), true
	default:
		cmd = write()
	}
	if f.hasIDs && cmd.Kind() == command.KindIncrBy && tag%2 == 0 {
		cmd = onceAs(fmt.Sprint("id", tag), cmd)
	}
	f.asked = append(f.asked, a)
	return tag, cmd
}

// execute answers a read with how many writes its key has had.
func (f *spitefulCluster) execute(cmd command.Command) command.Reply {
	var tag uint64
	var keys []string
	for op := range cmd.Ops() {
		tag, keys = uint64(op.N), append(keys, string(op.Key))
	}
	if call, ok := cmd.Call(); ok {
		tag, _ = strconv.ParseUint(string(call.Program), 10, 64)
	} else if cmd.IsRead() {
		return command.AppendInt(nil, int64(len(f.ran[keys[0]])))
	}
	for _, key := range slices.Compact(keys) {
		f.ran[key] = append(f.ran[key], tag)
	}
	return ok
}

func (f *spitefulCluster) apply(cmd command.Command) command.Reply {
	n, inner, isNumbered := cmd.Numbering()
	slot := command.Numbering{Session: n.Session, Number: n.Number}
	switch {
	case !isNumbered:
		return f.execute(cmd)
	case f.kept[slot] != nil:
	case cmd.IsWithdrawal():
		f.kept[slot] = command.Withdrawn
	case n.Chained && !f.keepsItsPlace(cmd):
		return command.ChainBroken
	default:
		f.kept[slot] = f.execute(inner)
	}
	return f.kept[slot]
}

func (f *spitefulCluster) keepsItsPlace(cmd command.Command) bool {
	for op := range cmd.Ops() {
		if op.Key[len(op.Key)-1] == '0' {
			return false
		}
	}
	n, _, _ := cmd.Numbering()
	for number := range cmd.Predecessors {
		if outcome := f.kept[command.Numbering{Session: n.Session, Number: number}]; outcome == nil || outcome.IsWithdrawn() {
			return false
		}
	}
	return true
}

func (f *spitefulCluster) judge(w wired) command.Reply {
	if err := w.command.Validate(); err != nil {
		f.Fatal(err)
	}
	refusals := []command.Reply{
		command.SessionsCrowded, command.RunnerBusy, command.HeldUp, admit.Overloaded, failure(command.CodeOOM), failure(command.CodeLoading),
		command.AppendError(nil, command.CodeNoPerm, "User edge "+command.TextForeignSession), failure(command.CodeSessionExpired),
	}
	_, body, isNumbered := w.command.Numbering()
	switch {
	case isNumbered && body.Kind() == command.KindOnce && f.dice.IntN(2) == 0:
		return failure(command.CodeOOM)
	case f.accident():
		return refusals[f.dice.IntN(len(refusals))]
	case f.accident():
		f.lost = append(f.lost, w)
		return failure(command.CodeUnknown)
	}
	return f.apply(w.command)
}

func (f *spitefulCluster) step() {
	f.held = append(f.held, f.take()...)
	if replica := f.dice.IntN(len(f.links.all)); f.accident() {
		f.frozen[replica] = !f.frozen[replica]
	} else if f.accident() {
		f.held = slices.DeleteFunc(f.held, func(w wired) bool {
			if w.replica == replica {
				f.lost = append(f.lost, w)
			}
			return w.replica == replica
		})
		f.LinkUp(f.now, replica, Pong{Clock: epoch.Add(f.now), Ready: true, Format: format.Nine})
	}
	if len(f.lost) > 0 && f.dice.IntN(3) == 0 {
		f.apply(f.lost[0].command)
		f.lost = f.lost[1:]
	}
	f.held = slices.DeleteFunc(f.held, func(w wired) bool {
		if f.frozen[w.replica] && f.trouble > 0 || f.accident() {
			return false
		}
		f.Receive(f.now, w.replica, submit.Pack(nil).Append(w.tag, f.judge(w)))
		return true
	})
	f.wait(2 * ms)
}

// checkKey holds the commands of a key to their answers and their order.
func (f *spitefulCluster) checkKey(key string) error {
	next := 0 // where in the key's writes the commands so far have got to
	for tag, a := range f.asked {
		answer, at := f.answers[uint64(tag)], slices.Index(f.ran[key], uint64(tag))
		switch {
		case !slices.Contains(a.keys, key):
		case at >= 0 && slices.Contains(f.ran[key][at+1:], uint64(tag)):
			return fmt.Errorf("%d ran twice", tag)
		case answer.Code() == command.CodeUnknown:
		case !a.reads && (answer.Code() == 0) != (at >= 0):
			return fmt.Errorf("%d got %v, and ran at %d", tag, answer, at)
		case answer.Code() != 0:
		default:
			if a.reads {
				at, _ = strconv.Atoi(answer.String())
			}
			if at < next || slices.ContainsFunc(f.ran[key][:at], func(other uint64) bool { return other > uint64(tag) }) {
				return fmt.Errorf("%d took effect at %d of %v, and the one before at %d", tag, at, f.ran[key], next)
			}
			if next = at; !a.reads {
				next++
			}
		}
	}
	return nil
}

func TestOrderAndAnswersHoldWhateverBecomesOfEachCopy(t *testing.T) {
	t.Parallel()
	playSpitefully(t, false)
}

func TestOrderAndAnswersHoldWhenRefusedIDsAreVoid(t *testing.T) {
	t.Parallel()
	playSpitefully(t, true)
}

func playSpitefully(t *testing.T, hasIDs bool) {
	served := 0
	for seed := range uint64(150) {
		f := spitefulCluster{
			script: newScriptIn(t, format.Nine, Config{Replicas: 3, HasUsers: seed%2 == 0, Deadline: time.Second}),
			dice:   rand.New(rand.NewPCG(seed, 0)), trouble: []float64{0.003, 0.03, 0.15}[seed%3],
			kept: map[command.Numbering]command.Reply{}, ran: map[string][]uint64{}, hasIDs: hasIDs,
		}
		var sources [3]Source
		for range 60 {
			var pack submit.Pack
			connection := f.dice.IntN(len(sources))
			for range 1 << f.dice.IntN(4) {
				pack = pack.Append(f.ask(connection))
			}
			f.Submit(f.now, &sources[connection], pack, submit.Terms{User: fmt.Sprint(connection % 2), Ordered: true, Patient: connection == 0})
			for range f.dice.IntN(4) {
				f.step()
			}
		}
		for ; len(f.answers) < len(f.asked); f.step() {
			if f.now > 20*time.Second {
				f.trouble, f.frozen = 0, map[int]bool{}
			}
			if f.now > time.Minute {
				t.Fatalf("seed %d: %d of %d commands are answered", seed, len(f.answers), len(f.asked))
			}
		}
		for _, w := range slices.Concat(f.lost, f.held, f.take()) {
			f.apply(w.command)
		}
		for key, writes := range f.ran {
			if served += len(writes); f.checkKey(key) != nil {
				t.Fatalf("seed %d, key %s: %v", seed, key, f.checkKey(key))
			}
		}
		f.wantNothingHeld(sources[:])
	}
	if served < 150*100 {
		t.Errorf("only %d writes ran", served)
	}
}

func (s *script) wantNothingHeld(sources []Source) {
	s.Helper()
	for i := range sources {
		if sources[i].KeepsOrder() {
			s.Errorf("source %d still has a line", i)
		}
	}
	for _, l := range s.links.all {
		if l.lines != 0 {
			s.Errorf("replica %d still has %d lines", l.replica, l.lines)
		}
	}
	for _, session := range s.accounts.own.sessions {
		if session.finished.len() > 0 {
			s.Errorf("%d numbers are not acknowledged", session.finished.len())
		}
	}
	if !s.Idle() || s.queue.InFlight() != 0 || s.ledger.runnerBytes != 0 {
		s.Errorf("left over: %d bytes, %d in flight, %d for runners", s.ledger.bytes, s.queue.InFlight(), s.ledger.runnerBytes)
	}
}
