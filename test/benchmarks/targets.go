package main

import (
	"fmt"
	"slices"
)

// The most that may miss in the worst 10 seconds, in percent.
const (
	mostMissWhenCalm     = 0.01
	mostMissUnderFaults  = 0.1
	mostMissOfWholeCalls = 0.1
)

func mostMissOf(line string) float64 {
	if slices.Contains(wholeCalls, line) {
		return mostMissOfWholeCalls
	} else if slices.ContainsFunc(faults, func(f fault) bool { return f.name == line }) {
		return mostMissUnderFaults
	}
	return mostMissWhenCalm
}

// promisedSlowdown is that of p99, during checkpoints and catch-up.
const promisedSlowdown = 2

// A side says which way from its bound a figure should lie.
type side string

const (
	atMost  side = "at most"
	atLeast side = "at least"
)

// A target bounds one figure of each run.
type target struct {
	what     string
	side     side
	bound    float64
	unit     string
	measured func(*page) figures
}

// excess is how many times worse than the bound a value is.
func (s side) excess(value, bound float64) float64 {
	if s == atLeast {
		return bound / value
	}
	return value / bound
}

func missShare(line, label string, most float64) target {
	return target{"miss share of " + label, atMost, most, "%", func(p *page) figures { return p.figures(line, "miss") }}
}

func overSkeleton(what, line, field string, most float64) target {
	return target{fmt.Sprintf("%s `%s`, against the skeleton's", what, line), atMost, most, "x",
		func(p *page) figures { return p.ratios(line, field, "skeleton", field) }}
}

func peak(line string, thousands float64) target {
	return target{fmt.Sprintf("peak of `%s`, in thousands a second", line), atLeast, thousands, "",
		func(p *page) figures { return p.figures("peak "+line, "rate") }}
}

func slowdown(during string) target {
	return target{fmt.Sprintf("p99 during a %s, against the baseline (a promise)", during), atMost, promisedSlowdown, "x",
		func(p *page) figures { return p.ratios("catch-up", during, "catch-up", "baseline") }}
}

var slowdownTargets = []target{slowdown("checkpoint"), slowdown("catch-up")}

var p99Targets = []target{overSkeleton("p99 of", "metered", "p99", 2.5), overSkeleton("p99 of", "norrland", "p99", 2)}

var peakAims = []struct {
	line      string
	thousands float64
}{{"accounts", 800}, {"calls", 350}, {"plans", 300}, {"requests", 500}, {"metered", 1200}, {"norrland", 2000}}

// speedTargets vary little between runs on a calm machine, so one run can tell that they have got worse.
func speedTargets() []target {
	all := slices.Clone(p99Targets)
	for _, w := range peakAims {
		all = append(all, peak(w.line, w.thousands))
	}
	return all
}

var coreTargets = []target{overSkeleton("cores for", "metered", "cores", 2), overSkeleton("cores for", "norrland", "cores", 1.5)}

func crowdTargets(connections int) []target {
	line := crowdOf(connections)
	return []target{
		missShare(line, "a "+line, mostMissUnderFaults),
		{"an edge's time for a request in a " + line, atMost, 15, " µs", func(p *page) figures { return p.figures(line, "edge") }},
	}
}

func (p *page) targets(title string, all []target) {
	p.table(title, "", "target", "measured", "")
	for _, t := range all {
		measured := t.measured(p)
		p.row(t.what, fmt.Sprint(t.side, " ", rounded(t.bound, 3), t.unit), measured.span(t.unit), t.verdict(measured, len(p.runs)))
	}
}

// judgement is a target's bound and its verdict, for a row that has the figures already.
func (p *page) judgement(t target) string {
	return rounded(t.bound, 3) + t.unit + ": " + t.verdict(t.measured(p), len(p.runs))
}

func (t target) verdict(measured figures, runs int) string {
	missed := 0
	for _, value := range measured {
		if t.side.excess(value, t.bound) > 1 {
			missed++
		}
	}
	switch {
	case len(measured) == 0:
		return "not measured at this commit"
	case missed == runs:
		return "**missed**"
	case missed > 0:
		return fmt.Sprintf("**missed** in %d of %d runs", missed, len(measured))
	case len(measured) < runs:
		return fmt.Sprintf("met, but measured in only %d of %d runs", len(measured), runs)
	}
	return "met"
}
