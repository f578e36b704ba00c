package uplink

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// These are in the first and the second half of the slots.
const floodedKey, calmKey = "b", "a"

func addTo(tag uint64, key string) submit.Pack {
	return submit.Pack(nil).Append(tag, command.Op{Kind: command.KindAdd, Key: []byte(key), N: 1}.Append(nil))
}

// floodFirstGroup returns a source that has overloaded one of two groups, on a made-up clock. The uplink's loop never runs.
func floodFirstGroup(t *testing.T, deliver func(submit.Pack)) (s *source, now time.Duration) {
	u, err := assemble(Config{Replicas: []string{"first:1/second:1"}})
	if err != nil {
		t.Fatal(err)
	}
	u.inbox.loop = newGoroutines()
	for i, g := range u.state.Groups {
		ownership, _ := slot.NewOwnership(slot.Store{Name: "shop"}, slot.Part(i, 2))
		g.LinkUp(0, 0, session.Pong{Clock: time.Now(), Ready: true, Cluster: uint64(1 + i), Format: format.Ten, Original: true}, ownership)
	}
	s = u.Open(func(submit.Pack) {}).(*source)
	var unanswered []uint64
	for ; now < time.Second; now += time.Millisecond {
		u.state.Router.Submit(now, &s.queue, slices.Repeat(addTo(0, floodedKey), 40), submit.Terms{})
		u.state.Router.Flush(now, func(group int, out *session.Effects) {
			for _, send := range out.Sends {
				for tag, _, rest, ok := send.Commands.Next(); ok && group == 0; tag, _, rest, ok = rest.Next() {
					unanswered = append(unanswered, tag)
				}
			}
		})
		first, served := u.state.Groups[0].Input(), min(10, len(unanswered))
		first.HearQueued(0, time.Duration(len(unanswered)/10)*time.Millisecond)
		for _, tag := range unanswered[:served] {
			first.Receive(now, 0, submit.Pack(nil).Append(tag, command.AppendOK(nil)))
		}
		unanswered = unanswered[served:]
	}
	u.view.Store(u.state.Router.View())
	s.deliver = deliver
	return s, now
}

func TestALoopThatIsBehindGetsNoCommandsForAnOverloadedGroup(t *testing.T) {
	var refused []uint64
	s, now := floodFirstGroup(t, func(replies submit.Pack) {
		for tag, _, rest, ok := replies.Next(); ok; tag, _, rest, ok = rest.Next() {
			refused = append(refused, tag)
		}
	})
	inTime := s.uplink.state.Start.Add(now)
	behind := inTime.Add(2 * timeouts.LoopBehind)
	s.Submit(addTo(1, floodedKey), submit.Terms{At: inTime})
	s.Submit(addTo(2, floodedKey), submit.Terms{At: behind})
	s.Submit(nil, submit.Terms{At: behind, Refused: 5})
	s.Submit(append(addTo(3, floodedKey), addTo(4, calmKey)...), submit.Terms{At: behind})
	s.Submit(addTo(5, floodedKey), submit.Terms{At: behind, Patient: true})
	if !slices.Equal(refused, []uint64{2, 3}) {
		t.Errorf("%v were refused", refused)
	}
	if mail := s.uplink.inbox.mail; len(mail.events) != 3 || mail.bytes.Count() != 3 || mail.events[1].terms.Refused != 7 {
		t.Errorf("the loop has %d commands in %+v", mail.bytes.Count(), mail.events)
	}
}

func TestOneOverloadedGroupIsEnoughOnlyForInputThatHasGatheredForLong(t *testing.T) {
	s, _ := floodFirstGroup(t, nil)
	if s.Overloaded(timeouts.LoopBehind/2) || !s.Overloaded(time.Second) {
		t.Errorf("for fresh input it says %v, and for old %v", s.Overloaded(timeouts.LoopBehind/2), s.Overloaded(time.Second))
	}
}
