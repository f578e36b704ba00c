package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// The page is written by hand, except between these lines.
const (
	beginMark = "<!-- Rendered by test/benchmarks from benchmarks/runs.txt. Do not edit from here ... -->\n"
	endMark   = "<!-- ... to here. -->\n"
)

func render(dataPath, pagePath string) error {
	old, err := os.ReadFile(pagePath)
	if err != nil {
		return err
	}
	before, rest, _ := strings.Cut(string(old), beginMark)
	_, after, found := strings.Cut(rest, endMark)
	if !found {
		return fmt.Errorf("%s lacks the lines that mark where the tables go", pagePath)
	}
	runs, err := load(dataPath)
	if err != nil {
		return err
	}
	p := &page{runs: runs}
	p.introduction()
	p.waits()
	p.peaks()
	p.targets("Against the baseline and the skeleton", slices.Concat(slowdownTargets, p99Targets, coreTargets))
	if err := p.plots(filepath.Dir(dataPath)); err != nil {
		return err
	}
	return os.WriteFile(pagePath, []byte(before+beginMark+p.String()+"\n"+endMark+after), 0o644)
}

type page struct {
	strings.Builder
	runs []run
}

// figures holds a value from each run that measured it.
type figures []float64

func (p *page) figures(line, field string) (values figures) {
	for _, r := range p.runs {
		if value, found := r[line].number(field); found {
			values = append(values, value)
		}
	}
	return values
}

// ratios divides within each run, since hosts change between runs.
func (p *page) ratios(line, field, byLine, byField string) (values figures) {
	for _, r := range p.runs {
		value, found := r[line].number(field)
		if by, _ := r[byLine].number(byField); found && by > 0 {
			values = append(values, value/by)
		}
	}
	return values
}

// span gives the least and the greatest value.
func (f figures) span(unit string) string {
	if len(f) == 0 {
		return ""
	}
	least, most := rounded(slices.Min(f), 3), rounded(slices.Max(f), 3)
	if least == most {
		return least + unit
	}
	return least + " to " + most + unit
}

func (f figures) sum() string {
	if len(f) == 0 {
		return ""
	}
	total := 0.0
	for _, value := range f {
		total += value
	}
	return fmt.Sprintf("%.0f", total)
}

func (p *page) row(cells ...string) { fmt.Fprintf(p, "| %s |\n", strings.Join(cells, " | ")) }

func (p *page) table(title string, heads ...string) {
	fmt.Fprintf(p, "\n### %s\n\n", title)
	p.row(heads...)
	fmt.Fprintf(p, "|%s\n", strings.Repeat("---|", len(heads)))
}

func (p *page) introduction() {
	first := p.runs[0][header]
	fmt.Fprintf(p, "\nThese are %d runs of commit %s, on %s cores (%s). A range gives the best run and the worst.\n",
		len(p.runs), first["commit"], first["cores"], splitWords(first["cpu"]))
	var troubles []string
	for i, r := range p.runs {
		for _, trouble := range r.troubles() {
			troubles = append(troubles, fmt.Sprintf("- **In run %d, %s.**\n", i+1, trouble))
		}
	}
	fmt.Fprint(p, "\n", cmp.Or(strings.Join(troubles, ""), "No answer was wrong.\n"))
}

const atLowerRate = ", at two thirds of that rate"

// timed lists the lines that have waits, in the page's order.
var timed = []struct{ line, label string }{
	{"accounts", "`accounts`"},
	{"calls", "`calls`" + atLowerRate},
	{"plans", "`plans`" + atLowerRate},
	{"requests", "`requests`"},
	{"metered", "`metered`"},
	{"norrland", "`norrland`"},
	{"flat", "`flat`"},
	{"long-keys", "`long-keys`"},
	{"holds", "`holds`"},
	{"combined", "`combined`"},
	{"catch-up", "`norrland`, with a replica wiped"},
	{"freezes", "`norrland`, with replicas frozen in turn"},
}

func (p *page) waits() {
	thousands := p.figures(header, "rate")[0] / 1000
	p.table(fmt.Sprintf("Waits at %.0f,000 commands a second", thousands),
		"workload", "p50, ms", "p99, ms", "miss share", "failed, in all runs", "target for the miss share")
	row := func(line, label, judgement string) {
		span := func(field, unit string) string { return p.figures(line, field).span(unit) }
		if span("p99", "") != "" {
			p.row(label, span("p50", ""), span("p99", ""), span("miss", "%"), p.figures(line, "failed").sum(), judgement)
		}
	}
	row("skeleton", "*the skeleton*", "")
	for _, t := range timed {
		row(t.line, t.label, p.judgement(missShare(t.line, t.label, mostMissOf(t.line))))
	}
}

func (p *page) peaks() {
	p.table("The peak", "workload", "answers a second, thousands", "failed, in all runs", "target")
	for _, w := range peakAims {
		t := peak(w.line, w.thousands)
		p.row("`"+w.line+"`", t.measured(p).span(""), p.figures("peak "+w.line, "failed").sum(), p.judgement(t))
	}
}

// plots draws each scenario's worst run, by its miss share and then its p99.
func (p *page) plots(dir string) error {
	for _, t := range timed {
		runs := slices.DeleteFunc(slices.Clone(p.runs), func(r run) bool { return r["plot "+t.line] == nil })
		if len(runs) == 0 {
			continue
		}
		worst := slices.MaxFunc(runs, func(a, b run) int {
			by := func(field string) int {
				x, _ := a[t.line].number(field)
				y, _ := b[t.line].number(field)
				return cmp.Compare(x, y)
			}
			return cmp.Or(by("miss"), by("p99"))
		})
		chart, err := decodeChart(worst["plot "+t.line])
		if err != nil {
			return err
		}
		// A scenario's "follower" is a voter that is not the coordinator. The manual's has no vote.
		for i, mark := range chart.Marks {
			chart.Marks[i].Label = strings.ReplaceAll(mark.Label, "follower", "voter")
		}
		label := strings.ReplaceAll(t.label, "`", "")
		chart.Title = fmt.Sprintf("%s: the worst of %d runs", label, len(runs))
		if err := os.WriteFile(filepath.Join(dir, t.line+".svg"), chart.SVG(), 0o644); err != nil {
			return err
		}
		fmt.Fprintf(p, "\n![Waits over time: %s](%s/%s.svg)\n", label, filepath.Base(dir), t.line)
	}
	return nil
}
