// Tail explains a run's slow spells. README.md says how to run it, and how to read it.
//
//	tail machine FILE            samples the host and the disk until it is killed
//	tail explain TAPES RESULT    prints a report of at most -bytes
//	tail stalls TAPES RESULT     lists every notable stall, for culprits.py
package main

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/experiments/tail/tape"
	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
)

var (
	mostBytes = flag.Int("bytes", 1900, "the length of the report")
	slow      = flag.Duration("slow", 14*time.Millisecond, "the wait from which a spell counts")
	mostRuns  = flag.Int("runs", 6, "how many of the pieces of work that took most processor time to list")
	notable   = flag.Duration("notable", 4*time.Millisecond, "the least stall of a thread that is named")
)

var roles = []string{"L", "X", "S", "E", "T", "U", "G"}

func main() {
	switch flag.Parse(); flag.Arg(0) {
	case "machine":
		sampleMachine(must(os.Create(flag.Arg(1))))
	case "explain":
		text := load(flag.Arg(1), must(workload.LoadResult(flag.Arg(2)))).explain()
		fmt.Println(text[:min(len(text), *mostBytes)])
	case "stalls":
		load(flag.Arg(1), must(workload.LoadResult(flag.Arg(2)))).listStalls()
	default:
		log.Fatal("choose machine, explain or stalls")
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

// track is one goroutine's tape. Its name is its role and the number of its process.
type track struct {
	role, name, pid string
	records         []tape.Record
}

func (t track) between(from, to int64) []tape.Record {
	first := sort.Search(len(t.records), func(i int) bool { return t.records[i].End >= from })
	end := sort.Search(len(t.records), func(i int) bool { return t.records[i].End-int64(t.records[i].Span) > to })
	return t.records[first:max(first, end)]
}

type run struct {
	report     *workload.Report
	start, end int64
	tracks     []track
	machine    samples
}

func load(dir string, result *workload.Result) *run {
	r := &run{report: result.Report(), start: result.Traffic.Start, end: result.Traffic.End, machine: loadSamples(dir + "/machine")}
	processes := map[string][]string{}
	paths := must(filepath.Glob(dir + "/?.*"))
	for _, path := range paths {
		if role, pid := roleAndProcess(path); role == "X" {
			processes["replica"] = append(processes["replica"], pid)
		}
	}
	for _, path := range paths {
		role, pid := roleAndProcess(path)
		records := tape.Records(must(os.ReadFile(path)))
		t := track{role: role, pid: pid, records: records[:sort.Search(len(records), func(i int) bool { return records[i].End == 0 })]}
		if t.records = t.between(r.start, r.end); len(t.records) == 0 {
			continue
		}
		number := slices.Index(processes["replica"], pid)
		if number < 0 && role != "G" {
			if !slices.Contains(processes["edge"], pid) {
				processes["edge"] = append(processes["edge"], pid)
			}
			t.role, number = map[string]string{"L": "E", "T": "U"}[role], slices.Index(processes["edge"], pid)
		}
		t.name = strings.TrimSuffix(fmt.Sprint(t.role, number), "-1")
		r.tracks = append(r.tracks, t)
	}
	return r
}

func roleAndProcess(path string) (role, pid string) {
	parts := strings.Split(filepath.Base(path), ".")
	return parts[0], parts[1]
}

// stall is the time for which a goroutine was away in a record, and the letter of its main cause.
func stall(r tape.Record) (length time.Duration, cause string) {
	length = max(r.Longest+r.Overslept, r.Waited)
	ran := min(r.Ran, r.Longest)
	causes := map[string]time.Duration{"r": ran, "q": r.Waited, "b": r.Longest - ran - r.Waited, "w": r.Overslept - r.Waited}
	cause = slices.MaxFunc([]string{"r", "q", "b", "w"}, func(a, b string) int { return cmp.Compare(causes[a], causes[b]) })
	if r.Collecting {
		cause += "G"
	}
	if r.Faults > 0 && cause[0] != 'q' && cause[0] != 'w' {
		cause += "F"
	}
	return length, cause
}

// worst describes a track in some span, or returns nothing if it kept up.
func (t track) worst(from, to int64) (text string, longest time.Duration) {
	longest, backlog := *notable, time.Duration(0)
	var sum tape.Record
	for _, r := range t.between(from, to) {
		if max(r.Longest, r.Overslept, r.Waited) < longest/2 {
		} else if length, cause := stall(r); length > longest {
			longest, text = length, fmt.Sprint(length.Milliseconds(), cause, string(bytes.TrimRight(r.Label[:], "\x00")))
		}
		backlog, sum.Span, sum.Ran, sum.Waited = max(backlog, r.Backlog), sum.Span+r.Span, sum.Ran+r.Ran, sum.Waited+r.Waited
	}
	if t.role == "X" && backlog > longest*3/2 {
		text += fmt.Sprintf("k%d/%d%%", backlog.Milliseconds(), 100*sum.Ran/sum.Span)
	}
	if sum.Waited > longest*3/2 && sum.Waited > sum.Span/4 {
		text += fmt.Sprintf("Q%d%%", 100*sum.Waited/sum.Span)
	}
	return text, longest
}

type spell struct {
	from, to int64
	slowest  time.Duration
	late     int64
}

func (r *run) spells() (merged []spell) {
	var all []spell
	for _, t := range r.tracks {
		for _, record := range t.records {
			if record.Slowest >= *slow {
				all = append(all, spell{record.End - int64(record.Slowest), record.End, record.Slowest, record.Late})
			}
		}
	}
	slices.SortFunc(all, func(a, b spell) int { return cmp.Compare(a.from, b.from) })
	for _, s := range all {
		if last := len(merged) - 1; last >= 0 && s.from <= merged[last].to {
			m := &merged[last]
			m.to, m.slowest, m.late = max(m.to, s.to), max(m.slowest, s.slowest), m.late+s.late
		} else {
			merged = append(merged, s)
		}
	}
	slices.SortFunc(merged, func(a, b spell) int { return cmp.Or(cmp.Compare(b.late, a.late), cmp.Compare(b.slowest, a.slowest)) })
	return merged
}

func (r *run) explain() string {
	var b strings.Builder
	o, spells := r.report.Overall, r.spells()
	fmt.Fprintf(&b, "%s %.0fk p50 %.1f p99 %.1f/%.1f max %.0f miss %.4f%%@%.0f fail %d %s spells %d", r.report.Workload, o.Rate/1000,
		o.P50Ms, o.UsualP99Ms, o.P99Ms, o.MaxMs, 100*r.report.WorstMissShare, r.report.WorstAt, o.Failed, r.machine.describe(r.start, r.end), len(spells))
	for _, c := range r.report.Conditions {
		fmt.Fprintf(&b, " %.2s %.1f", c.Name, c.P99Ms)
	}
	fmt.Fprintf(&b, " el %d\n", len(r.report.Marks))
	b.WriteString(r.describeVariants())
	for _, role := range roles {
		b.WriteString(r.describeRole(role))
	}
	b.WriteString(r.describeCores() + r.longestRuns())
	for _, s := range spells {
		line := fmt.Sprintf("@%.2f+%d %dms %d %s", float64(s.from-r.start)/1e9, (s.to-s.from)/1e6, s.slowest.Milliseconds(), s.late, r.machine.describe(s.from, s.to))
		for _, role := range roles {
			line += r.describeSpell(role, s)
		}
		b.WriteString(line[:min(len(line), 230)] + "\n")
	}
	return b.String()
}

// describeSpell names the tracks of a role that did not keep up. Of the roles that have many, it names the worst two.
func (r *run) describeSpell(role string, s spell) string {
	type entry struct {
		text    string
		longest time.Duration
	}
	var entries []entry
	for _, t := range r.tracks {
		if t.role != role {
			continue
		}
		if text, longest := t.worst(s.from, s.to); text != "" {
			entries = append(entries, entry{" " + t.name + ":" + text, longest})
		}
	}
	if strings.Contains("TUG", role) && len(entries) > 2 {
		slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(b.longest, a.longest) })
		entries = append(entries[:2], entry{text: fmt.Sprint("+", len(entries)-2)})
	}
	var b strings.Builder
	for _, e := range entries {
		b.WriteString(e.text)
	}
	return b.String()
}

// describeRole sums up all its tracks, and counts their stalls by cause.
func (r *run) describeRole(role string) string {
	var span, ran, waited, pinned, collecting time.Duration
	var moves int64
	counts, longest := map[string]int{}, map[string]time.Duration{}
	for _, t := range r.tracks {
		for _, record := range t.records {
			if t.role != role {
				break
			}
			span, ran, waited = span+record.Span, ran+record.Ran, waited+record.Waited
			if moves += record.Moves; record.Pinned {
				pinned += record.Span
			}
			if record.Collecting {
				collecting += record.Span
			}
			if max(record.Longest, record.Overslept, record.Waited) < *notable/2 {
				continue
			}
			if length, cause := stall(record); length > *notable {
				counts[cause], longest[cause] = counts[cause]+1, max(longest[cause], length)
			}
		}
	}
	if span == 0 {
		return ""
	}
	percent := func(d time.Duration) float64 { return 100 * float64(d) / float64(span) }
	text := fmt.Sprintf("%s %.1fx%.0f/%.1f/%.0f/%.1f/%.0f", role, float64(span)/float64(r.end-r.start), percent(ran), percent(waited), percent(pinned), percent(collecting), float64(moves)/span.Seconds())
	causes := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return counts[b] - counts[a] })
	for _, cause := range causes[:min(len(causes), 6)] {
		text += fmt.Sprintf(" %d%s%d", counts[cause], cause, longest[cause].Milliseconds())
	}
	return text + "\n"
}

// longestRuns goes by the threads' own clocks, so it means something on a crowded machine too.
func (r *run) longestRuns() (text string) {
	type piece struct {
		name string
		tape.Record
	}
	var pieces []piece
	for _, t := range r.tracks {
		for _, record := range t.records {
			if record.Ran = min(record.Ran, record.Longest); record.Ran > 2*time.Millisecond {
				pieces = append(pieces, piece{t.name, record})
			}
		}
	}
	slices.SortFunc(pieces, func(a, b piece) int { return cmp.Compare(b.Ran, a.Ran) })
	for _, p := range pieces[:min(len(pieces), *mostRuns)] {
		text += fmt.Sprintf(" %s@%.2f:%.0f%sf%d%s", p.name, float64(p.End-r.start)/1e9, p.Ran.Seconds()*1000,
			map[bool]string{true: "G"}[p.Collecting], p.Faults, bytes.TrimRight(p.Label[:], "\x00"))
	}
	return fmt.Sprint("ran ", len(pieces), text, "\n")
}

// describeCores has, for each replica's loop and executor, the core that it had longest, and how busy it was.
func (r *run) describeCores() (text string) {
	for _, t := range r.tracks {
		if t.role != "L" && t.role != "X" {
			continue
		}
		var ran time.Duration
		var onCore [256]time.Duration
		for _, record := range t.records {
			ran, onCore[record.Core] = ran+record.Ran, onCore[record.Core]+record.Span
		}
		text += fmt.Sprintf("%s#%d:%d ", t.name, slices.Index(onCore[:], slices.Max(onCore[:])), 100*int64(ran)/(r.end-r.start))
	}
	return text + "\n"
}

func (r *run) listStalls() {
	for _, t := range r.tracks {
		for _, record := range t.records {
			if length, cause := stall(record); length > *notable {
				fmt.Println(t.name, t.pid, record.Core, record.Pinned, cause, record.End-int64(record.Span), record.End, record.End-r.start)
			}
		}
	}
}
