//go:build linux

package main

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
)

// A storm's load grows for a while, is usual, meets its cause, may take a while to be normal, and is judged.
const growingSeconds, calmSeconds, causeSeconds, allowedSeconds, judgedSeconds = 2, 2, 2, 2, 3

// mostStarts allows for a load that proves too high before there is any storm.
const mostStarts = 3

type storm struct {
	callers callers
	target  target
	cause   cause
}

func (s storm) String() string { return s.callers.name + "/" + s.target.name + "/" + s.cause.name }

// A cause multiplies the load for causeSeconds, or does something to the cluster that ends with them.
type cause struct {
	name   string
	factor float64
	lasts  time.Duration
	begin  func(*local.Cluster)
	end    func(*local.Cluster) error
}

var (
	surge = cause{name: "surge", factor: 3.75} // three times the capacity
	pause = freeze("pause", 300*time.Millisecond, func(c *local.Cluster) []*local.Process { return c.Edges })
	stall = freeze("stall", 2*time.Second, func(c *local.Cluster) []*local.Process { return c.Replicas })
	// The time that the new edge takes to start, and its callers to notice, comes out of allowedSeconds.
	restart = cause{"restart", 1, time.Second, func(c *local.Cluster) { c.Edges[0].Kill() }, func(c *local.Cluster) error { return c.Edges[0].Start() }}
)

func freeze(name string, lasts time.Duration, whom func(*local.Cluster) []*local.Process) cause {
	return cause{name, 1, lasts, func(c *local.Cluster) {
		for _, p := range whom(c) {
			p.Freeze()
		}
	}, func(c *local.Cluster) error {
		for _, p := range whom(c) {
			p.Thaw()
		}
		return nil
	}}
}

// second is what became of the requests that fell due in one.
type second struct {
	asked, answered int64
	// inTime were answered before their callers first gave up.
	inTime int64
}

// normal allows for a hiccup of the host, which costs some first tries but no answers.
func (s second) normal() bool {
	return s.asked > 0 && s.answered >= s.asked*99/100 && s.inTime >= s.asked*95/100
}

func abnormal(s second) bool { return !s.normal() }

// outcome is one run of the callers.
type outcome struct {
	seconds []second
	// late is how far behind the callers themselves were, at p99.
	late time.Duration
}

// play prints every start, and reports whether the storm ended.
func (s storm) play(cores []int) (_ bool, err error) {
	site, err := s.target.start(cores)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, site.close()) }()
	usual := *rate
	if usual == 0 {
		capacity, err := s.capacity(site)
		if err != nil {
			return false, err
		}
		usual = capacity * *share
	}
	for range mostStarts {
		o, err := s.run(site, usual)
		if err != nil {
			return false, err
		}
		if before := o.seconds[growingSeconds+calmSeconds-2]; before.normal() {
			after := o.seconds[growingSeconds+calmSeconds+causeSeconds:]
			ended := !slices.ContainsFunc(after[allowedSeconds:], abnormal)
			fmt.Printf("%v at %.0f/s: %s; %% in time %s; callers late %v\n", s, usual, map[bool]string{true: "ended", false: "LASTED"}[ended], percentages(after), o.late)
			return ended, nil
		}
		fmt.Printf("%v at %.0f/s: not calm before its cause\n", s, usual)
		usual *= *share // that load was the capacity, at best
	}
	return false, errors.New("no calm start")
}

func (s storm) run(site *site, usual float64) (outcome, error) {
	phases := []workload.Phase{
		{Seconds: growingSeconds / 2, Rate: usual / 3}, {Seconds: growingSeconds / 2, Rate: usual * 2 / 3},
		{Seconds: calmSeconds, Rate: usual}, {Seconds: causeSeconds, Rate: usual * s.cause.factor},
		{Seconds: allowedSeconds + judgedSeconds, Rate: usual},
	}
	start := time.Now().Add(s.callers.connecting).Truncate(100 * time.Millisecond)
	disturbed := make(chan error, 1)
	go func() {
		disturbed <- s.cause.disturb(site.Cluster, start.Add((growingSeconds+calmSeconds+causeSeconds)*time.Second))
	}()
	o, err := s.callers.send(site, phases, start, 2)
	return o, errors.Join(err, <-disturbed)
}

func (c cause) disturb(cluster *local.Cluster, end time.Time) error {
	if c.begin == nil {
		return nil
	}
	time.Sleep(time.Until(end.Add(-c.lasts)))
	c.begin(cluster)
	time.Sleep(time.Until(end))
	return c.end(cluster)
}

// capacities has those that are known, by callers and target.
var capacities = map[[2]string]float64{}

// capacity is the highest rate, to within a tenth, at which 99% are answered in time without retries.
func (s storm) capacity(site *site) (float64, error) {
	key := [2]string{s.callers.name, s.target.name}
	if known, ok := capacities[key]; ok {
		return known, nil
	}
	const least = 1000
	good, bad := 0.0, math.Inf(1)
	for try := s.callers.firstRate; bad > 1.1*good; {
		switch ok, err := s.sustains(site, try); {
		case err != nil:
			return 0, err
		case ok:
			good = try
		case try < least:
			return 0, errors.New("not even the least load is answered in time")
		default:
			bad = try
		}
		try = min(2*try, (good+bad)/2)
	}
	capacities[key] = good
	return good, nil
}

// sustains tries twice, since one hiccup of the host would make the capacity too low, and the storm too easy.
func (s storm) sustains(site *site, rate float64) (bool, error) {
	phases := []workload.Phase{{Seconds: 0.5, Rate: rate / 2}, {Seconds: 0.5, Rate: rate * 0.8}, {Seconds: 1, Rate: rate}}
	for range 2 {
		o, err := s.callers.send(site, phases, time.Time{}, 0)
		if err != nil {
			return false, err
		}
		if last := o.seconds[1]; last.inTime >= last.asked*99/100 {
			return true, nil
		}
	}
	return false, nil
}

func percentages(seconds []second) string {
	var words []string
	for _, s := range seconds {
		words = append(words, fmt.Sprint(100*s.inTime/max(s.asked, 1)))
	}
	return strings.Join(words, " ")
}
