package main

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
)

// mostRunBytes lets a run's lines be copied from a console that keeps only the
// last 2,000 characters.
const mostRunBytes = 1900

// A run is one pass over all the measurements. In the data file it looks like
// this, and whatever stands outside a run is a comment:
//
//	run commit=1a2b3c4 rate=300000 cores=32
//	norrland keys=20 p50=4.4 p99=9 miss=0.02
//	plot catch-up stride=0.5 marks=wipe@12 points=4.4/9/12/300/0,4.6/11/19/300/0c
//	end
//
// Its lines are keyed by their words before the first field. Waits are in ms,
// miss is in percent, keys are in millions, and rates after the first line are in
// thousands a second. A figure that was not measured is left out.
type run map[string]fields

type fields map[string]string

const header = "run"

func (f fields) number(name string) (value float64, found bool) {
	value, err := strconv.ParseFloat(f[name], 64)
	return value, err == nil
}

// troubles names the measurements that did not finish, or had wrong answers.
func (r run) troubles() (found []string) {
	for name, f := range r {
		if f["broken"] != "" {
			found = append(found, fmt.Sprintf("`%s` did not finish", name))
		}
		if f["wrong"] != "" {
			found = append(found, fmt.Sprintf("`%s` had %s wrong answers, counters or digests", name, f["wrong"]))
		}
	}
	slices.Sort(found)
	return found
}

func load(path string) ([]run, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	runs, err := parse(string(data))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return runs, nil
}

// parse returns the runs that were made like the last: at its commit and its rate.
func parse(text string) (all []run, err error) {
	var open run
	for line := range strings.Lines(text) {
		name, values := parseLine(line)
		switch {
		case name == header && open != nil:
			return nil, fmt.Errorf("the run before %q has no end", line)
		case name == header:
			open = run{header: values}
		case open == nil:
		case name == "end":
			all, open = append(all, open), nil
		default:
			open[name] = values
		}
	}
	if open != nil || len(all) == 0 {
		return nil, fmt.Errorf("the data does not end with a whole run")
	}
	last := all[len(all)-1][header]
	return slices.DeleteFunc(all, func(r run) bool {
		return r[header]["commit"] != last["commit"] || r[header]["rate"] != last["rate"]
	}), nil
}

func parseLine(line string) (name string, values fields) {
	var words []string
	values = fields{}
	for word := range strings.FieldsSeq(line) {
		if key, value, isField := strings.Cut(word, "="); isField {
			values[key] = value
		} else {
			words = append(words, word)
		}
	}
	return strings.Join(words, " "), values
}

// rounded keeps so many significant digits, and all those before the point.
func rounded(value float64, digits int) string {
	if value == 0 {
		return "0"
	}
	unit := math.Pow(10, max(float64(digits)-1-math.Floor(math.Log10(math.Abs(value))), 0))
	return strconv.FormatFloat(math.Round(value*unit)/unit, 'f', -1, 64)
}

// A field's value cannot hold a space.
func joinWords(text string) string  { return strings.Join(strings.Fields(text), "_") }
func splitWords(text string) string { return strings.ReplaceAll(text, "_", " ") }

// conditionLetters follow a point's figures, for what the cluster was doing then.
var conditionLetters = []struct {
	condition workload.Condition
	letter    string
}{{workload.Checkpointing, "c"}, {workload.CatchingUp, "u"}, {workload.ReplicaDown, "d"}}

// encodeChart writes each point as p50/p99/longest/thousands answered a second/requests missed.
func encodeChart(result *workload.Result, tenths int) string {
	chart := result.Chart(tenths)
	var points, marks []string
	for i, s := range chart.Points {
		point := fmt.Sprintf("%s/%s/%.0f/%.0f/%.0f", rounded(s.P50Ms, 2), rounded(s.P99Ms, 2), math.Ceil(s.MaxMs), s.Rate/1000, s.MissShare*float64(s.Requests))
		during := chart.Conditions[i*tenths : min((i+1)*tenths, len(chart.Conditions))]
		for _, c := range conditionLetters {
			if slices.ContainsFunc(during, func(seen workload.Condition) bool { return seen&c.condition != 0 }) {
				point += c.letter
			}
		}
		points = append(points, point)
	}
	for _, m := range result.Marks { // the faults alone: there can be any number of elections
		if !strings.HasPrefix(m.Label, "thaw") {
			marks = append(marks, fmt.Sprintf("%s@%.1f", joinWords(m.Label), float64(m.UnixMs-result.Traffic.Start/1e6)/1000))
		}
	}
	return fmt.Sprintf("stride=%g marks=%s points=%s", chart.Stride, strings.Join(marks, ","), strings.Join(points, ","))
}

func decodeChart(f fields) (chart workload.Chart, err error) {
	chart.Stride, _ = f.number("stride")
	for point := range strings.SplitSeq(f["points"], ",") {
		s, missed := workload.Summary{Seconds: chart.Stride}, 0.0
		if _, err := fmt.Sscanf(point, "%f/%f/%f/%f/%f", &s.P50Ms, &s.P99Ms, &s.MaxMs, &s.Rate, &missed); err != nil {
			return chart, fmt.Errorf("the point %q: %w", point, err)
		}
		s.Rate *= 1000
		s.Requests = int64(max(s.Rate*s.Seconds, missed, 1))
		s.MissShare = missed / float64(s.Requests)
		var condition workload.Condition
		for _, c := range conditionLetters {
			if strings.Contains(point, c.letter) {
				condition |= c.condition
			}
		}
		chart.Points, chart.Conditions = append(chart.Points, s), append(chart.Conditions, condition)
	}
	chart.Seconds = chart.Stride * float64(len(chart.Points))
	for mark := range strings.SplitSeq(f["marks"], ",") {
		label, at, _ := strings.Cut(mark, "@")
		if seconds, err := strconv.ParseFloat(at, 64); err == nil {
			chart.Marks = append(chart.Marks, workload.Mark{UnixMs: int64(seconds * 1000), Label: splitWords(label)})
		}
	}
	return chart, nil
}
