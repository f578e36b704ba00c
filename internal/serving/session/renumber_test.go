package session

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// fickleCluster runs or refuses each copy as it likes, in any order, and even after its link has broken.
// It keeps numbers for ever, so only the client's care keeps a call from running twice.
type fickleCluster struct {
	*script
	dice    *rand.Rand
	held    []wired
	orphans []wired
	ranAs   map[command.Numbering]bool
	runs    map[string]int
}

func (f *fickleCluster) run(w wired) {
	n := w.numbering()
	if n.Acked = 0; f.ranAs[n] {
		return
	}
	f.ranAs[n] = true
	body := w.command.Body()
	if call, ok := command.Command(body.Rest()).Call(); ok {
		f.runs[string(call.Program)]++
	}
}

func (f *fickleCluster) step() {
	refusals := []command.Reply{
		command.SessionsCrowded, command.RunnerBusy, command.HeldUp, admit.Overloaded,
		command.AppendError(nil, command.CodeNoPerm, "User edge "+command.TextForeignSession),
	}
	f.held = append(f.held, f.take()...)
	if f.dice.IntN(100) == 0 {
		f.breakLink(f.dice.IntN(len(f.links.all)))
	}
	if len(f.held) == 0 {
		return
	}
	i := f.dice.IntN(len(f.held))
	w, reply := f.held[i], refusals[f.dice.IntN(len(refusals))]
	if f.held = slices.Delete(f.held, i, i+1); f.dice.IntN(4) == 0 {
		f.run(w)
		reply = ok
	}
	f.reply(w, reply)
}

func (f *fickleCluster) breakLink(replica int) {
	for _, w := range f.held {
		if w.replica == replica {
			f.orphans = append(f.orphans, w)
		}
	}
	f.held = slices.DeleteFunc(f.held, func(w wired) bool { return w.replica == replica })
	f.LinkUp(f.now, replica, Pong{Clock: epoch.Add(f.now), Ready: true})
}

// A guest's call gets a new number when it is disowned, crowded or put back in the queue.
func TestNoNewNumberLetsACallRunTwiceOrAfterItsRefusal(t *testing.T) {
	const calls = 30
	for seed := range uint64(100) {
		f := fickleCluster{script: newSharedEdge(t, 3), dice: rand.New(rand.NewPCG(seed, 0)), ranAs: map[command.Numbering]bool{}, runs: map[string]int{}}
		for tag := range uint64(calls) {
			call := command.Call{Program: fmt.Append(nil, tag)}.Append(nil, [][]byte{fmt.Append(nil, tag)})
			f.Submit(f.now, new(Source), submit.Pack(nil).Append(tag, call), submit.Terms{User: fmt.Sprint("user", tag%10), Patient: tag%4 > 0})
		}
		for ; len(f.answers) < calls && f.now < time.Minute; f.wait(5 * ms) {
			f.step()
		}
		for _, w := range slices.Concat(f.orphans, f.held, f.take()) {
			f.run(w)
		}
		for tag := range uint64(calls) {
			answer, runs := f.answers[tag], f.runs[fmt.Sprint(tag)]
			if answer == nil || runs > 1 || answer.Code() != command.CodeUnknown && (runs == 1) != answer.Code().IsOutcome() {
				t.Fatalf("seed %d: call %d ran %d times, and got %v", seed, tag, runs, answer)
			}
		}
	}
}
