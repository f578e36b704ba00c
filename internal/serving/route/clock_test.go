package route

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// sayAsGoClient has a new client, which takes the world's router for an edge, number and date a command.
func (w *world) sayAsGoClient(line string) (tag int) {
	return w.sayAsGoClientKnowing(w.router.Skews(w.now), line)
}

func (w *world) sayAsGoClientKnowing(skews []session.Skew, line string) (tag int) {
	edge := NewGroup("the edge", session.Config{Replicas: 1, Seed: [32]byte{1: byte(1 + len(w.replies))}})
	client := New([]*Group{edge}, "")
	pong := session.Pong{Clock: w.router.ClockAtZero(w.now).Add(w.now), Ready: true, Cluster: 9, Format: format.First}
	pong.Skews.Groups = skews
	edge.LinkUp(w.now, 0, pong, &slot.Ownership{Store: w.router.View().Map.Store, Ranges: slot.Set{slot.Part(0, 1)}})
	client.Submit(w.now, new(Source), submit.Pack(nil).Append(0, w.translate(line)), submit.Terms{})
	tag = -1
	client.Flush(w.now, func(_ int, out *session.Effects) {
		_, numbered, _, _ := out.Sends[0].Commands.Next()
		w.terms.Date = out.Sends[0].Date
		tag = w.submit(numbered)
	})
	return tag
}

func TestAGoClientsIDsAndHoldsGoByTheirOwnGroupsTime(t *testing.T) {
	for _, skew := range []time.Duration{3 * time.Second, 20 * time.Second, -3 * time.Second} {
		for _, key := range keys {
			w := newWorld(t, "")
			w.groups[2].skew = skew
			w.connect(0, 1, 2)
			once := "TH.ONCE id 1000 INCR " + key
			w.expect(w.sayAsGoClient(once), "1")
			w.run(900 * time.Millisecond)
			w.expect(w.sayAsGoClient(once), "1")
			w.run(200 * time.Millisecond)
			w.expect(w.sayAsGoClient(once), "2")
			w.expect(w.sayAsGoClient("TH.RESERVE "+key+" h 1 1000"), "[1 1")
		}
	}
}
