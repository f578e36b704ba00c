package workload

import (
	"cmp"
	"fmt"
	"slices"
)

// Summary describes a set of requests. The percentiles are of right answers;
// failures show in the miss share.
type Summary struct {
	Name     string  `json:"name,omitempty"`
	Seconds  float64 `json:"seconds"`
	Requests int64   `json:"requests"`
	Failed   int64   `json:"failed"`
	// Rate is right answers a second.
	Rate      float64 `json:"rate"`
	MissShare float64 `json:"miss_share"`
	P50Ms     float64 `json:"p50_ms"`
	P90Ms     float64 `json:"p90_ms"`
	P99Ms     float64 `json:"p99_ms"`
	P999Ms    float64 `json:"p999_ms"`
	MaxMs     float64 `json:"max_ms"`
	// UsualP99Ms is that of the median second, which a few stalls do not raise.
	// Only the whole run and its conditions have it.
	UsualP99Ms float64 `json:"usual_p99_ms,omitempty"`
}

func (s *Step) summary(seconds float64) Summary {
	answered, q := s.Waits.total(), s.Waits.quantileMs
	out := Summary{
		Seconds: seconds, Requests: answered + s.Failed, Failed: s.Failed, MissShare: ratio(s.Late+s.Failed, answered+s.Failed),
		P50Ms: q(0.5), P90Ms: q(0.9), P99Ms: q(0.99), P999Ms: q(0.999), MaxMs: q(1),
	}
	if seconds > 0 {
		out.Rate = float64(answered) / seconds
	}
	return out
}

func (s Summary) named(name string) Summary {
	s.Name = name
	return s
}

func ratio(part, whole int64) float64 { return float64(part) / float64(max(whole, 1)) }

// Report is the figures of a run. Times named At are seconds from its start.
type Report struct {
	Workload string `json:"workload"`
	RunID    string `json:"run_id"`
	// Mode is "open loop", or "closed loop" and the depth.
	Mode        string `json:"mode"`
	Senders     int    `json:"generators"`
	Connections int    `json:"connections"`
	StartUnixMs int64  `json:"start_unix_ms"`

	Overall Summary   `json:"overall"`
	Streams []Summary `json:"streams"`
	// Conditions split the run by what the watched replicas were doing.
	Conditions []Summary `json:"conditions,omitempty"`
	Events     *Feed     `json:"events,omitempty"`
	// WorstMissShare is that of the worst 10 seconds: the number that matters.
	WorstMissShare float64 `json:"worst_miss_share"`
	WorstAt        float64 `json:"worst_at"`
	LongestWaitMs  float64 `json:"longest_wait_ms"`
	LongestGapMs   int64   `json:"longest_gap_ms"`
	LongestGapAt   float64 `json:"longest_gap_at"`
	// Lateness and Unread are the generator's own parts of the waits: before
	// it sent a request, and at most before it read a reply.
	Lateness Summary `json:"generator_lateness"`
	Unread   Summary `json:"generator_unread"`

	Failures   map[string]int64 `json:"failures,omitempty"`
	Errors     []string         `json:"errors,omitempty"`
	Unknown    int64            `json:"unknown"`
	Retries    int64            `json:"retries"`
	Reconnects int64            `json:"reconnects"`
	Wrong      int64            `json:"wrong"`
	Wrongs     []string         `json:"wrongs,omitempty"`
	Audit      Audit            `json:"audit"`
	Cluster    *Cluster         `json:"cluster,omitempty"`
	Marks      []Mark           `json:"marks,omitempty"`
	Aftermaths []Aftermath      `json:"aftermaths,omitempty"`
	// Timeline has an entry for each second. The Result has one for each tenth.
	Timeline []Summary `json:"timeline"`
}

// Report works out the figures.
func (r *Result) Report() *Report {
	t := &r.Traffic
	seconds := float64(t.End-t.Start) / 1e9
	out := &Report{
		Workload: r.Spec.Name, RunID: r.RunID, Events: r.Events, Mode: "open loop", Senders: r.wholeSenders(), Connections: r.Spec.Connections,
		StartUnixMs: t.Start / 1e6, LongestWaitMs: float64(t.LongestWait) / 1e6, Lateness: (&Step{Waits: t.Lateness}).summary(seconds),
		Unread:   (&Step{Waits: t.Unread}).summary(seconds),
		Failures: t.Failures, Errors: t.Errors, Unknown: t.Unknown, Retries: t.Retries, Reconnects: t.Reconnects,
		Wrong: t.Wrong, Wrongs: t.Wrongs, Audit: r.audit(), Cluster: r.cluster(), Marks: r.marks(), Conditions: r.byCondition(),
	}
	if r.Depth > 0 {
		out.Mode = fmt.Sprintf("closed loop, depth %d", r.Depth)
	}
	var all Step
	for i := range t.Streams {
		all.merge(&t.Streams[i].Step)
		out.Streams = append(out.Streams, t.Streams[i].summary(seconds).named(r.Spec.Streams[i].Prefix))
	}
	out.Overall, out.Timeline = all.summary(seconds).named("all"), t.slices(10)
	out.Overall.UsualP99Ms = usualP99Ms(t.Timeline)
	out.WorstMissShare, out.WorstAt = t.worstMissShare()
	out.Aftermaths = t.aftermaths(out.Marks)
	gapMs, atMs := t.longestGap()
	out.LongestGapMs, out.LongestGapAt = gapMs, float64(atMs)/1000
	return out
}

// slices summarises the timeline, so many steps at a time.
func (t *Traffic) slices(steps int) (out []Summary) {
	for chunk := range slices.Chunk(t.Timeline, steps) {
		var sum Step
		for i := range chunk {
			sum.merge(&chunk[i])
		}
		out = append(out, sum.summary(float64(len(chunk))/10))
	}
	return out
}

func usualP99Ms(steps []Step) float64 {
	var each []float64
	for _, second := range (&Traffic{Timeline: steps}).slices(10) {
		each = append(each, second.P99Ms)
	}
	if slices.Sort(each); len(each) == 0 {
		return 0
	}
	return each[(len(each)-1)/2]
}

// worstMissShare slides a span of 10 seconds along the timeline, step by step.
func (t *Traffic) worstMissShare() (share, at float64) {
	span := min(100, len(t.Timeline))
	var missed, offered int64
	count := func(s *Step, sign int64) {
		missed, offered = missed+sign*(s.Late+s.Failed), offered+sign*(s.Waits.total()+s.Failed)
	}
	for i := range t.Timeline {
		if count(&t.Timeline[i], 1); i >= span {
			count(&t.Timeline[i-span], -1)
		}
		if i >= span-1 && ratio(missed, offered) > share {
			share, at = ratio(missed, offered), float64(i+1-span)/10
		}
	}
	return share, at
}

func (r *Result) byCondition() (out []Summary) {
	if len(r.Samples) == 0 {
		return nil
	}
	conditions := r.conditions()
	for _, part := range []struct {
		name  string
		holds func(Condition) bool
	}{
		{"baseline", func(c Condition) bool { return c == 0 }},
		{"checkpoint", func(c Condition) bool { return c&Checkpointing != 0 }},
		{"catch-up", func(c Condition) bool { return c&CatchingUp != 0 }},
		{"replica down", func(c Condition) bool { return c&ReplicaDown != 0 }},
	} {
		var sum Step
		var steps []Step
		for i, c := range conditions {
			if part.holds(c) {
				sum.merge(&r.Traffic.Timeline[i])
				steps = append(steps, r.Traffic.Timeline[i])
			}
		}
		if len(steps) > 0 {
			s := sum.summary(float64(len(steps)) / 10).named(part.name)
			s.UsualP99Ms = usualP99Ms(steps)
			out = append(out, s)
		}
	}
	return out
}

// Err says whether the store was caught being wrong, or answered nothing at
// all. Being slow is not an error.
func (r *Report) Err() error {
	switch {
	case r.Wrong > 0:
		return fmt.Errorf("%d wrong answers, such as: %s", r.Wrong, r.Wrongs[0])
	case len(r.Audit.Mismatch) > 0:
		return fmt.Errorf("the audit failed: %s", r.Audit.Mismatch[0])
	case r.Events != nil && r.Events.Repeats > 0:
		return fmt.Errorf("%d events came twice or out of order", r.Events.Repeats)
	case r.Cluster != nil && len(r.Cluster.Diverged) > 0:
		return fmt.Errorf("replicas diverged: %s", r.Cluster.Diverged[0])
	case r.Overall.Requests > 0 && r.Overall.Failed == r.Overall.Requests:
		return fmt.Errorf("every request failed: %v %q", r.Failures, r.Errors)
	}
	return nil
}

// SlowdownErr judges the promise that p99 stays within so many times the baseline's during checkpoints
// and catch-up. A run that lacks one of the three, or whose baseline is spoiled, proves nothing, and so fails.
func (r *Report) SlowdownErr(most float64) error {
	var parts []Summary
	for _, name := range []string{"baseline", "checkpoint", "catch-up"} {
		i := slices.IndexFunc(r.Conditions, func(s Summary) bool { return s.Name == name && s.Requests > 0 })
		if i < 0 {
			return fmt.Errorf("p99 cannot be judged: the watched replicas reported no %s", name)
		}
		s := r.Conditions[i]
		if s.Failed > s.Requests/100 { // the percentiles leave these out
			return fmt.Errorf("p99 of the %s is a failure: %d of %d requests failed", name, s.Failed, s.Requests)
		}
		parts = append(parts, s)
	}
	baseline := parts[0]
	for _, s := range parts[1:] {
		if err := baseline.spoiled(s); err != nil {
			return fmt.Errorf("p99 cannot be judged, since the baseline is spoiled: %w", err)
		}
		if usual := min(baseline.P99Ms, cmp.Or(baseline.UsualP99Ms, baseline.P99Ms)); s.P99Ms > most*usual {
			return fmt.Errorf("p99 of the %s is %.2f ms, over %g times the baseline's %.2f", s.Name, s.P99Ms, most, usual)
		}
	}
	return nil
}

// spoiled says why a baseline is too slow to judge another part of the run by.
func (s Summary) spoiled(other Summary) error {
	const mostMissed, mostOverUsual, mostOverOther = 0.01, 1.5, 1.25
	switch {
	case s.MissShare > mostMissed:
		return fmt.Errorf("%.1f%% of its requests missed", 100*s.MissShare)
	case s.UsualP99Ms > 0 && s.P99Ms > mostOverUsual*s.UsualP99Ms:
		return fmt.Errorf("stalls raised its p99 from %.2f ms to %.2f", s.UsualP99Ms, s.P99Ms)
	case s.P99Ms > mostOverOther*other.P99Ms:
		return fmt.Errorf("its p99 is %.2f ms, and that of the %s only %.2f", s.P99Ms, other.Name, other.P99Ms)
	}
	return nil
}
