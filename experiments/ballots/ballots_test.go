package main

import (
	"testing"
	"time"
)

var contended = setting{perSecond: 5000, commands: 400, keys: 5, writeShare: 0.5, delay: time.Millisecond}

func TestProtocolsAgreeUnderContention(t *testing.T) {
	for _, p := range protocols {
		r, err := simulate(contended, 1, p.start)
		if err != nil {
			t.Errorf("%s: %v", p.name, err)
		}
		if p.name == "published" && r.recoveries == 0 {
			t.Error("published: nothing collided")
		}
		if p.name == "overlapping" && (r.fast == 0 || r.fast == contended.commands) {
			t.Errorf("overlapping: %d commands were fast, so one path went untested", r.fast)
		}
	}
}

func TestOracleCatchesASmallFastQuorum(t *testing.T) {
	_, err := simulate(contended, 1, func(w *world) protocol {
		p := newOverlapping(w).(*overlapping)
		p.cleanNeeded = 1
		return p
	})
	if err == nil {
		t.Fatal("the replicas agreed")
	}
}

func TestQuietCommandsTakeTheirMessageDelays(t *testing.T) {
	quiet := setting{perSecond: 1, commands: 200, keys: 1000, delay: 100 * time.Millisecond}
	want := map[string]time.Duration{"published": 2, "overlapping": 2, "classic": 3}
	for _, p := range protocols {
		r, err := simulate(quiet, 1, p.start)
		if got := r.percentile(75) / quiet.delay; err != nil || got != want[p.name] {
			t.Errorf("%s: %d message delays, want %d (error: %v)", p.name, got, want[p.name], err)
		}
	}
}
