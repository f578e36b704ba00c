package session

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	metering "github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func onceAs(id string, cmd command.Command) command.Command {
	return append(command.AppendOnce(nil, []byte(id), 60_000), cmd...)
}

func onCall(op metering.Op, id string) command.Command {
	return (&metering.Command{Op: op, Path: []byte("acme"), ID: []byte(id)}).Append(nil)
}

// fullShare is a replica that refuses some commands for lack of room, and runs the others if their predecessors have run.
type fullShare struct {
	*script
	needsRoom func(command.Command) bool
	ran       map[uint64]bool
}

func newFullShare(t *testing.T, needsRoom func(command.Command) bool) *fullShare {
	return &fullShare{newOrderedScript(t), needsRoom, map[uint64]bool{}}
}

// roundTrip gives the proposer's refusals first, since those need no disk.
func (f *fullShare) roundTrip() {
	var logged []wired
	for _, w := range f.take() {
		if _, body, _ := w.command.Numbering(); f.needsRoom(body) {
			f.Receive(f.now, w.replica, submit.Pack(nil).Append(w.tag, failure(command.CodeOOM)))
		} else {
			logged = append(logged, w)
		}
	}
	for _, w := range logged {
		reply := ok
		if slices.ContainsFunc(slices.Collect(w.command.Predecessors), func(n uint64) bool { return !f.ran[n] }) {
			reply = command.ChainBroken
		}
		f.ran[w.numbering().Number] = reply.Code() == 0
		f.Receive(f.now, w.replica, submit.Pack(nil).Append(w.tag, reply))
	}
	f.wait(2 * ms)
}

func TestRefusedIDsCostTheirKeyNoRoundTripEach(t *testing.T) {
	const pairs = 100
	for name, pair := range map[string]func(id string) []command.Command{
		"keys": func(id string) []command.Command { return []command.Command{onceAs(id, add("a")), add("a")} },
		"accounts": func(id string) []command.Command {
			return []command.Command{onCall(metering.OpBegin, id), onCall(metering.OpEnd, "open"+id)}
		},
	} {
		f := newFullShare(t, func(cmd command.Command) bool {
			op, _ := cmd.Op()
			return cmd.Kind() == command.KindOnce || op.Kind == command.KindAccount && op.Verb() == command.VerbBegin
		})
		var all []command.Command
		for i := range pairs {
			all = append(all, pair(fmt.Sprint(i))...)
		}
		f.submitOrdered(all...)
		for range 3 {
			f.roundTrip()
		}
		for tag := uint64(1); tag <= 2*pairs; tag++ {
			if got := f.answers[tag]; got == nil || (got.Code() == command.CodeOOM) != (tag%2 == 1) {
				t.Fatalf("%s: after three round trips, command %d has %v", name, tag, got)
			}
		}
	}
}

// The second of each pair needs no room once the first has run.
func TestARefusalOfAnIDThatIsOnItsWayDoesNotStand(t *testing.T) {
	for _, pair := range [][]command.Command{
		{onceAs("id", add("a")), onceAs("id", add("a"))},
		{onCall(metering.OpBegin, "call"), onCall(metering.OpEnd, "call")},
	} {
		s := newOrderedScript(t)
		last := s.submitOrdered(pair...)
		sent := s.take()
		s.reply(sent[1], failure(command.CodeOOM))
		s.reply(sent[0], ok)
		s.reply(s.takeOne(), ok)
		s.wantAnswer(last, 0)
	}
}

func TestAKeyThatIsShortOfRoomGetsNoOtherKeysCommandsRefused(t *testing.T) {
	growing := multi(add("full"), add("new"))
	f := newFullShare(t, func(cmd command.Command) bool { return cmd.Kind() == command.KindMulti })
	var calm []uint64
	for f.now < 3*time.Second {
		calm = append(calm, f.submitOrdered(append(slices.Repeat([]command.Command{growing, add("full")}, 4), add("calm"))...))
		f.roundTrip()
	}
	for range 1000 {
		f.roundTrip()
	}
	for i, tag := range calm {
		if got := f.answers[tag]; got == nil || got.Code() != 0 {
			t.Fatalf("the other key's command %d of %d has %v", i, len(calm), got)
		}
	}
}

func TestRefusalsWithoutIDsCostTheirKeyNoRoundTripEach(t *testing.T) {
	f := newFullShare(t, func(cmd command.Command) bool { return cmd.Kind() == command.KindMulti })
	last := f.submitOrdered(slices.Repeat([]command.Command{multi(add("full"), add("new")), add("full")}, 50)...)
	trips := 0
	for ; f.answers[last] == nil && trips < 200; trips++ {
		f.roundTrip()
	}
	knownbug.Expect(t, "K81", `took (\d\d|100) round trips`, func() error {
		if trips > 3 {
			return fmt.Errorf("50 pairs took %d round trips", trips)
		}
		return nil
	})
}

func TestARefusalThatDidNotStandIsNotGivenWhenTimeRunsOut(t *testing.T) {
	s := newOrderedScript(t)
	last := s.submitOrdered(onCall(metering.OpBegin, "call"), onCall(metering.OpEnd, "call"))
	sent := s.take()
	s.reply(sent[1], failure(command.CodeOOM))
	s.now += 2 * time.Second
	s.reply(sent[0], ok)
	s.wantAnswer(last, command.CodeTryAgain)
}
