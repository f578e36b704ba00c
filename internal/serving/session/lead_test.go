package session

import (
	"testing"
	"time"
)

// returning is an edge whose second replica has just come back, ahead of the first.
type returning struct {
	*script
	ahead time.Duration
}

func newReturning(t *testing.T, ahead, freeze time.Duration) returning {
	edge := returning{newScript(t, Config{Replicas: 2}), ahead}
	edge.LinkDown(edge.now, 1)
	edge.wait(1100 * ms)
	edge.frozen[1], edge.leap = true, freeze // step answers for it
	edge.LinkUp(edge.now, 1, edge.pong())
	return edge
}

func (edge returning) pong() Pong {
	return Pong{Clock: epoch.Add(edge.now + edge.leap + edge.ahead), Ready: true}
}

func (edge returning) step() {
	for edge.wait(5 * ms); edge.links.all[1].distance.unanswered.len() > 0; {
		edge.Pong(edge.now, 1, edge.pong())
	}
}

func (edge returning) told() time.Duration { return edge.LatestClock(0).Sub(epoch) }

func TestATryGetsItsReplyAsTheReplicaThatIsAheadReturnsToAnEdge(t *testing.T) {
	for _, ahead := range []time.Duration{10 * ms, 80 * ms, 240 * ms} {
		edge, s := newReturning(t, ahead, 0), newScript(t, Config{Replicas: 1})
		for s.wait(100 * ms); s.now < 20*time.Second; s.wait(5 * ms) {
			s.leap = edge.told()
			tag := s.submit(try())
			s.reply(s.waitForOne(), ok)
			s.wantAnswer(tag, ok.Code())
			if edge.step(); !edge.links.all[1].ready && s.now > 150*ms {
				t.Fatal("the replica is not used")
			}
		}
		if edge.told() != ahead {
			t.Errorf("of a lead of %v, the edge tells %v in the end", ahead, edge.told())
		}
	}
}

func TestAFreezeIsToldBeforeTheReplicaThatShowsItIsUsed(t *testing.T) {
	const freeze = 500 * ms
	for _, witnessIsSilent := range []bool{false, true} {
		edge := newReturning(t, 80*ms, freeze)
		edge.frozen[0] = witnessIsSilent
		for end := edge.now + 2*witnessWait; !edge.links.all[1].ready; edge.step() {
			if edge.now > end {
				t.Fatal("the replica is not used")
			}
		}
		if edge.told() < freeze {
			t.Errorf("the edge tells %v of the freeze", edge.told())
		}
	}
}

func TestALeadIsToldInFullOnceNoReplicaIsBehind(t *testing.T) {
	edge := newReturning(t, 240*ms, 0)
	for range 10 {
		edge.step()
	}
	edge.LinkDown(edge.now, 0)
	if edge.Pong(edge.now, 1, edge.pong()); edge.told() != edge.ahead {
		t.Errorf("the edge tells %v", edge.told())
	}
}
