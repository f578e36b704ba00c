package admit

import (
	"testing"
	"time"
)

func TestWhichConnectionsArePipes(t *testing.T) {
	var all Pipes
	send := func(p *Pipe, user string, now time.Duration, commands int) bool {
		p.Begin(now, Backlog{})
		p.Add(Backlog{Commands: commands})
		return p.Judge(now, &all, user, false)
	}
	var first, later, gateway, left, right Pipe
	for now := time.Duration(0); now <= 2*second; now += 100 * ms {
		if !send(&first, "loader", now, DeepPipeline) || send(&gateway, "gateway", now, DeepPipeline-1) {
			t.Fatalf("at %v, only the deep one should be", now)
		}
	}
	if send(&gateway, "gateway", 2*second, 10*DeepPipeline) {
		t.Error("a connection that has been kept up with became one")
	}
	if send(&later, "loader", 2*second, DeepPipeline) || !send(&first, "loader", 2*second, DeepPipeline) {
		t.Error("a second connection took the first one's place")
	}
	for now := 2 * second; now < 2*second+longestBurst; now += 50 * ms {
		send(&left, "pair", now, DeepPipeline)
		send(&right, "pair", now, DeepPipeline)
	}
	if send(&left, "pair", 2*second+longestBurst, DeepPipeline) || send(&right, "pair", 2*second+longestBurst, DeepPipeline) {
		t.Error("one of two that began together, and went on, is")
	}
	first.Close(&all, Backlog{})
	if !send(new(Pipe), "loader", 2*second, DeepPipeline) || !send(&gateway, "gateway", 4*second, DeepPipeline) {
		t.Error("none is after a close, or after a silence")
	}
}

func TestAPipeIsPatientForOnlyASecondAfterItsBacklog(t *testing.T) {
	var p Pipe
	var all Pipes
	for now, commands := time.Duration(0), DeepPipeline; now < 2*second; now, commands = now+100*ms, 1 {
		p.Begin(now, Backlog{})
		p.Add(Backlog{Commands: commands})
		if patient := p.Judge(now, &all, "", false); patient != (now <= second) {
			t.Errorf("at %v, patient is %t", now, patient)
		}
	}
}
