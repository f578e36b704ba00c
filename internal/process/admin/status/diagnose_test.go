package status

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/latency"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
)

// waits takes pairs: how many, and of how many milliseconds.
func waits(pairs ...int) (h latency.Histogram) {
	for ; len(pairs) > 0; pairs = pairs[2:] {
		for range pairs[0] {
			h.Observe(time.Duration(pairs[1]) * time.Millisecond)
		}
	}
	return h
}

// A harm changes one second of five replicas' reports.
type harm func(reports []*Report, second int)

// harmed returns the reports of five busy replicas, to which all is quick but for the harms.
func harmed(harms ...harm) []*Report {
	reports := make([]*Report, 5)
	for id := range reports {
		reports[id] = voter(id, 1)
	}
	for second := range JudgedSeconds {
		for id, r := range reports {
			w := Waits{waits(500, 1), waits(40, 0), map[int]latency.Histogram{}}
			for peer := range reports {
				if peer != id {
					w.RoundTrips[peer] = waits(33, 1)
				}
			}
			r.Waits, r.Samples = append(r.Waits, w), append(r.Samples, Sample{})
		}
		for _, h := range append([]harm{answering(1000, 2)}, harms...) {
			h(reports, second)
		}
	}
	return reports
}

func answering(pairs ...int) harm {
	return func(reports []*Report, second int) {
		for _, r := range reports {
			counts := waits(pairs...).Counts
			r.Samples[second].Latency = counts[:]
		}
	}
}

func disk(id int, pairs ...int) harm {
	return func(reports []*Report, second int) { reports[id].Waits[second].Syncs = waits(pairs...) }
}

func cores(id int, pairs ...int) harm {
	return func(reports []*Report, second int) { reports[id].Waits[second].Cores = waits(pairs...) }
}

func link(id, millis int, peers ...int) harm {
	return func(reports []*Report, second int) {
		for _, peer := range peers {
			reports[id].Waits[second].RoundTrips[peer] = waits(33, millis)
			reports[peer].Waits[second].RoundTrips[id] = waits(33, millis)
		}
	}
}

func forSeconds(n int, h harm) harm {
	return func(reports []*Report, second int) {
		if second < n {
			h(reports, second)
		}
	}
}

func TestDiagnose(t *testing.T) {
	late := answering(1000, 35)
	for name, c := range map[string]struct {
		harms []harm
		// after changes whole reports.
		after  func(reports []*Report)
		late   bool
		causes string
	}{
		"all is quick":                 {},
		"idle":                         {harms: []harm{answering(), disk(0)}},
		"one slow answer":              {harms: []harm{answering(), forSeconds(1, answering(1, 900))}},
		"a pause across two seconds":   {harms: []harm{forSeconds(2, late), forSeconds(2, disk(1, 1, 900))}},
		"three late seconds":           {harms: []harm{forSeconds(3, late)}, late: true},
		"one answer in a hundred":      {harms: []harm{answering(990, 2, 10, 35)}},
		"more than one in a hundred":   {harms: []harm{answering(989, 2, 11, 35)}, late: true},
		"few answers, and all late":    {harms: []harm{answering(1, 35)}, late: true},
		"just in time":                 {harms: []harm{answering(1000, 20)}},
		"three slow disks":             {harms: []harm{late, disk(0, 60, 15), disk(2, 60, 15), disk(3, 60, 15)}, late: true, causes: "0 disk[] 2 disk[] 3 disk[] "},
		"a slow disk that is outvoted": {harms: []harm{disk(4, 60, 15)}, causes: "4 disk[] "},
		"a disk that stalls":           {harms: []harm{disk(1, 900, 1, 1, 100)}, causes: "1 disk[] "},
		"a few slowish syncs":          {harms: []harm{disk(1, 500, 1, 5, 9)}},
		"one replica's link":           {harms: []harm{link(2, 30, 0, 1, 3, 4)}, causes: "2 link[0 1 3 4] "},
		"a link between two":           {harms: []harm{link(1, 30, 3)}, causes: "1 link[3] 3 link[1] "},
		"a few slow round trips":       {harms: []harm{func(r []*Report, second int) { r[0].Waits[second].RoundTrips[1] = waits(28, 1, 4, 9, 1, 30) }}},
		"long pauses for cores":        {harms: []harm{cores(2, 30, 1, 2, 90), link(2, 21, 1, 4)}, causes: "2 cores[] "},
		"a far zone":                   {harms: []harm{link(3, 30, 0, 1, 2), link(4, 30, 0, 1, 2)}, causes: "3 link[0 1 2] 4 link[0 1 2] "},
		"starved cores slow the rest":  {harms: []harm{cores(2, 20, 0, 10, 40), disk(2, 50, 12), link(2, 20, 0, 1, 3, 4)}, causes: "2 cores[] "},
		"few cores and a worse disk":   {harms: []harm{cores(2, 30, 0, 10, 8), disk(2, 20, 50)}, causes: "2 disk[] 2 cores[] "},
		"a replica gives no report": {
			harms: []harm{link(2, 30, 0, 1, 3, 4)}, after: func(r []*Report) { r[2] = nil }, causes: "2 link_or_cores[0 1 3 4] "},
		"one report, and one slow peer": {
			harms: []harm{link(2, 30, 0, 1, 3, 4)}, after: func(r []*Report) { clear(r[1:]) }, causes: "2 link_or_cores[0] "},
		"one report, and all peers slow": {
			harms: []harm{link(0, 30, 1, 2, 3, 4)}, after: func(r []*Report) { clear(r[1:]) }, causes: "0 link[1 2 3 4] "},
		"replicas of version 0.1": {harms: []harm{late}, late: true, after: func(reports []*Report) {
			for _, r := range reports {
				r.Waits = nil
			}
		}},
		"just started, with odd samples": {after: func(r []*Report) {
			r[0].Samples, r[0].Waits, r[1].Samples = nil, nil, []Sample{{Latency: make([]uint64, 99)}, {}}
		}},
	} {
		reports := harmed(c.harms...)
		if c.after != nil {
			c.after(reports)
		}
		d, causes := Diagnose(reports), ""
		for _, cause := range d.Causes {
			causes += fmt.Sprintf("%d %s%v ", cause.Replica, cause.Part, cause.Peers)
		}
		if d.Late != c.late || causes != c.causes {
			t.Errorf("%s: late is %v with the causes %q, want %v with %q", name, d.Late, causes, c.late, c.causes)
		}
	}
}

func viewOf(reports []*Report) View {
	var answers []Answer
	for _, r := range reports {
		answers = append(answers, Answer{Report: r})
	}
	return Combine(answers)
}

func TestTheTableNamesWhatMakesAnswersLate(t *testing.T) {
	late := answering(500, 2, 500, 35)
	for want, harms := range map[string][]harm{
		`
replica 0: its disk is slow: a sync takes 15.0 ms on average
replica 1: its disk is slow: a sync takes 2.0 ms on average, and at times over 100 ms
replica 2: its link to replicas 0, 1 and 3 is slow: a round trip takes 30.0 ms on average
replica 4: it is short of cores: work waits 12.0 ms on average
degraded: 5 of 5 replicas voting; 50% of answers take over 20 ms; a slow disk on replicas 0 and 1; a slow link on replica 2; too few cores on replica 4
`: {late, disk(0, 60, 15), disk(1, 199, 1, 1, 201), link(2, 30, 0, 1, 3), cores(4, 20, 12)},
		"\ndegraded: 5 of 5 replicas voting; 50% of answers take over 20 ms, though no replica reports a slow disk, link or cores\n": {late},
		"a sync takes 15.0 ms on average\nhealthy: 5 of 5 replicas voting\n":                                                         {disk(0, 60, 15)},
	} {
		var got strings.Builder
		if viewOf(harmed(harms...)).WriteTable(&got); !strings.HasSuffix(got.String(), want) {
			t.Errorf("got\n%s\nwant it to end in%s", &got, want)
		}
	}
}

// A rolling restart on a crowded host must go on.
func TestLateAnswersNeitherFailNorHoldUpTheTools(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(viewOf(harmed(answering(1000, 35), cores(0, 20, 12))))
	}))
	defer server.Close()
	client, addrs := NewClient(nil), []string{server.Listener.Addr().String()}
	if view, err := client.Look(t.Context(), addrs); err != nil || view.Health != Degraded {
		t.Fatalf("it is %s (%v)", view.Health, err)
	}
	if _, err := client.AwaitHealthy(t.Context(), addrs); err != nil {
		t.Error(err)
	}
}

func TestAReplicaThatWaitsForAnOperatorIsNotCatchingUp(t *testing.T) {
	for _, c := range []struct {
		reason    health.Reason
		hearsPeer bool
		want      string
	}{{health.Unverified, true, Waiting}, {health.Joining, false, Waiting}, {health.Joining, true, CatchingUp}} {
		view := Combine([]Answer{{Report: &Report{Status: replica.Status{
			Role: replica.RoleCatchingUp, NotReady: c.reason, CatchUp: &localcopy.CatchUp{Stage: "joining"},
			Peers: []replica.PeerStatus{{ID: 1, Reachable: c.hearsPeer, Voter: true}, {ID: 2}},
		}}}})
		var got strings.Builder
		view.WriteTable(&got)
		waits := c.want == Waiting
		if text := got.String(); view.Replicas[0].State != c.want || strings.Contains(text, "catching up") == waits ||
			strings.Contains(text, "1 waiting for the others or for an operator") != waits {
			t.Errorf("for %v, got\n%s", c, text)
		}
	}
}

func TestWaitsAreThoseOfOneSecond(t *testing.T) {
	status := func(n int) replica.Status {
		return replica.Status{SyncWaits: waits(n, 1), CoreWaits: waits(n, 2), Peers: []replica.PeerStatus{{ID: 4, RoundTrips: waits(n, 3)}}}
	}
	if w := waitsBetween(status(5), status(7)); w.Syncs != waits(2, 1) || w.Cores != waits(2, 2) || w.RoundTrips[4] != waits(2, 3) {
		t.Errorf("got %v", w)
	}
	if w := waitsBetween(replica.Status{}, status(7)); w.Syncs != waits(7, 1) {
		t.Errorf("after a start, got %v", w)
	}
}
