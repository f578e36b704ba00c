package workload

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// Print writes the report for people.
func (r *Report) Print(out io.Writer) {
	if r.Senders == 0 {
		fmt.Fprintf(out, "%s, run %s: done, no traffic sent\n", r.Workload, r.RunID)
		return
	}
	fmt.Fprintf(out, "%s, run %s: %s, %d connections, %d generator(s)\n\n", r.Workload, r.RunID, r.Mode, r.Connections, r.Senders)
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(w, "\tseconds\tanswers/s\tp50 ms\tp90\tp99\tp99.9\tmax\tmissed\t")
	for _, s := range slices.Concat([]Summary{r.Overall}, r.Streams, r.Conditions) {
		fmt.Fprintf(w, "%s\t%.1f\t%.0f\t%.2f\t%.2f\t%.2f\t%.2f\t%.1f\t%.4f%%\t\n",
			s.Name, s.Seconds, s.Rate, s.P50Ms, s.P90Ms, s.P99Ms, s.P999Ms, s.MaxMs, 100*s.MissShare)
	}
	w.Flush()
	fmt.Fprintln(out)
	w = tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	line := func(name, format string, args ...any) { fmt.Fprintf(w, name+"\t"+format+"\n", args...) }
	r.printWaits(line)
	r.printChecks(line)
	if r.Events != nil {
		line("events", "%v", r.Events)
	}
	w.Flush()
}

type linePrinter func(name, format string, args ...any)

func (r *Report) printWaits(line linePrinter) {
	line("miss share", "%.4f%% in the worst 10 s, from %.1f s", 100*r.WorstMissShare, r.WorstAt)
	line("longest wait", "%.1f ms", r.LongestWaitMs)
	line("longest gap", "%d ms without an answer, at %.1f s", r.LongestGapMs, r.LongestGapAt)
	if l := r.Lateness; l.Requests > 0 {
		line("generator late", "p50 %.2f ms, p99 %.2f ms, max %.1f ms (part of the waits above)", l.P50Ms, l.P99Ms, l.MaxMs)
	}
	if u := r.Unread; u.Requests > 0 {
		line("replies unread", "up to p50 %.2f ms, p99 %.2f ms, max %.1f ms (the generator's part too)", u.P50Ms, u.P99Ms, u.MaxMs)
	}
	for _, s := range r.Conditions {
		if base := r.Conditions[0]; base.Name == "baseline" && s != base && base.P99Ms > 0 {
			line(s.Name, "p99 is %.2fx the baseline's", s.P99Ms/base.P99Ms)
		}
	}
	for _, a := range r.Aftermaths {
		line("after "+strings.ReplaceAll(a.Label, "%", "%%"), "missed in the next second: %v", a.Missed)
	}
	for _, why := range slices.Sorted(maps.Keys(r.Failures)) {
		line("failed", "%d: %s", r.Failures[why], why)
	}
	for _, text := range r.Errors {
		line("error seen", "%s", text)
	}
	if r.Unknown+r.Retries+r.Reconnects > 0 {
		line("attempts", "%d without an outcome, %d retries, %d reconnects", r.Unknown, r.Retries, r.Reconnects)
	}
}

func (r *Report) printChecks(line linePrinter) {
	if c := r.Cluster; c != nil {
		line("replicas", "%.1f%% fast path, peak disk %d MiB, %d checkpoints, %d compared, %d mismatches",
			100*c.FastShare, c.PeakDiskBytes>>20, c.Checkpoints, c.Compared, len(c.Diverged))
	}
	line("wrong answers", "%d", r.Wrong)
	for _, text := range r.Wrongs {
		line("", "%s", text)
	}
	switch a := r.Audit; {
	case a.Skipped != "":
		line("audit", "not done: %s", a.Skipped)
	case len(a.Mismatch) > 0:
		line("audit", "FAILED in %d groups of keys: %s", len(a.Mismatch), a.Mismatch[0])
	case a.Leeway > 0:
		line("audit", "%d counters agree, within the %d that requests without an outcome leave open", a.Keys, a.Leeway)
	default:
		line("audit", "%d counters are exact", a.Keys)
	}
}
