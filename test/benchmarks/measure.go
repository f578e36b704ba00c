package main

import (
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
)

// series are the runs without faults. Each has a cluster of its own, loaded
// with one workload's keys; those of holds are norrland's and a million more.
// A run lasts ten seconds, the span of the miss share, or until ids and holds end as fast as they come.
// The two main ones last three minutes, in which merges end too.
var series = []struct{ keysOf, runs string }{
	{"holds", "steady:norrland:10 steady:flat:10 steady:holds:47 saturated:norrland:10"},
	{"metered", "steady:metered:180 saturated:metered:10"},
	{"requests", "steady:requests:40 saturated:requests:10"},
	{"calls", "steady:calls:40 saturated:calls:10"},
	{"plans", "steady:plans:40 saturated:plans:10"},
	{"accounts", "steady:accounts:180 saturated:accounts:10"},
	{"combined", "steady:combined:10"},
	{"long-keys", "steady:long-keys:10"},
}

// wholeCalls are the workloads in which a request is two commands, each over five limits. They are sent at two thirds of the rate.
var wholeCalls = []string{"calls", "plans"}

func rateOf(workload string) int {
	if slices.Contains(wholeCalls, workload) {
		return *rate * 2 / 3
	}
	return *rate
}

// A fault is a scenario that is audited and plotted.
type fault struct {
	name, seconds string
	settings      []string
}

var faults = []fault{
	{"catch-up", "20", []string{"AFTER=16", "DOWN=1"}},
	{"freezes", "12", []string{"ROUNDS=2"}},
}

// The faults have so few keys that a whole checkpoint, and a time without one,
// both fit in the run. The log between checkpoints shrinks with the keys, so
// that their work for each command stays about the same.
const (
	faultScale         = 0.1
	faultCheckpointMiB = 128
)

// measurer gathers the lines of one run. A measurement that fails leaves a line
// that says so, and the others go on.
type measurer struct {
	dir     string
	lines   []string
	plotted map[string]*workload.Result
}

// measure returns the lines of a run that measures what the plan says.
func measure(plan func(*measurer)) (string, error) {
	version, err := exec.Command(*binary, "--version").Output()
	if err != nil {
		return "", fmt.Errorf("%w (run make build first)", err)
	}
	dir, err := os.MkdirTemp("", "benchmarks")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)

	m, began := &measurer{dir: dir, plotted: map[string]*workload.Result{}}, time.Now()
	plan(m)
	commit := strings.TrimSpace(strings.TrimPrefix(string(version), "tallyhouse version"))
	return m.text(fmt.Sprintf("%s commit=%s rate=%d cores=%d cpu=%s took=%.0f",
		header, commit, *rate, runtime.NumCPU(), joinWords(processor()), time.Since(began).Seconds())), nil
}

func (m *measurer) everything() {
	m.skeleton()
	for _, s := range series {
		m.series(s.keysOf, s.runs)
	}
	for _, f := range faults {
		m.fault(f.name, f.seconds, f.settings)
	}
}

// text draws the plots as finely as mostRunBytes allows.
func (m *measurer) text(first string) (text string) {
	for _, tenths := range []int{5, 10, 20, 40} {
		text = first + "\n" + strings.Join(m.lines, "\n") + "\n"
		for _, f := range faults {
			if result := m.plotted[f.name]; result != nil {
				text += fmt.Sprintf("plot %s %s\n", f.name, encodeChart(result, tenths))
			}
		}
		if text += "end\n"; len(text) < mostRunBytes {
			break
		}
	}
	return text
}

func (m *measurer) fail(name string, err error) {
	log.Printf("%s: %v", name, err)
	m.lines = append(m.lines, name+" broken=1")
}

// script runs one of the repository's scripts, and returns what it printed.
func script(settings []string, command ...string) string {
	cmd, began := exec.Command(command[0], command[1:]...), time.Now()
	cmd.Env = append(os.Environ(), "TALLYHOUSE="+*binary, fmt.Sprint("RATE=", *rate), fmt.Sprint("SCALE=", *scale))
	cmd.Env = append(cmd.Env, settings...)
	output, err := cmd.CombinedOutput()
	if err != nil {
		log.Printf("%s%v", output, err)
	}
	log.Printf("%s took %.0f s", strings.Join(command, " "), time.Since(began).Seconds())
	return string(output)
}

// skeleton runs just before norrland, and like it on any core that we may use.
func (m *measurer) skeleton() {
	cores := procField("/proc/self/status", "Cpus_allowed_list")
	output := script([]string{"LENGTH=10", "PIN=" + cores, "GENERATOR=" + cores}, "experiments/skeleton/in-turn", "pipelined", "skeleton")
	_, line, _ := strings.Cut(output, "skeleton: ")
	var thousands, p50, p99, miss, failed, wrong, replicas, edges float64
	_, err := fmt.Sscanf(line, "%fk/s p50 %f p99 %f miss %f%% failed %f wrong %f cores %f+%f", &thousands, &p50, &p99, &miss, &failed, &wrong, &replicas, &edges)
	if err != nil {
		m.fail("skeleton", fmt.Errorf("%w in %q", err, output))
		return
	}
	m.lines = append(m.lines, fmt.Sprintf("skeleton p50=%g p99=%g miss=%g cores=%.1f", p50, p99, miss, replicas+edges))
}

func (m *measurer) series(keysOf, runs string) {
	script([]string{"OUT=" + m.dir, "WORKLOAD=" + keysOf, "SERIES=" + runs, fmt.Sprint("RATE=", rateOf(keysOf))}, "scripts/scenario", "series")
	for run := range strings.FieldsSeq(runs) {
		parts := strings.Split(run, ":")
		kind, name := parts[0], parts[1]
		path := filepath.Join(m.dir, kind+"-"+name)
		if kind == "saturated" {
			name = "peak " + name
		}
		result, err := workload.LoadResult(path + ".gz")
		if err != nil {
			m.fail(name, err)
			continue
		}
		report := result.Report()
		figures := fmt.Sprintf("rate=%.0f", report.Overall.Rate/1000)
		if kind != "saturated" {
			figures = fmt.Sprintf("%s cores=%.1f", waits(report), numberIn(path+".cores"))
		}
		m.add(name, result, figures)
	}
}

// numberIn reads a file that was written with a result.
func numberIn(path string) float64 {
	text, _ := os.ReadFile(path)
	number, _ := strconv.ParseFloat(strings.TrimSpace(string(text)), 64)
	return number
}

func crowdOf(connections int) string { return fmt.Sprint("crowd of ", connections) }

// crowd sends norrland's commands one at a time, on so many connections.
func (m *measurer) crowd(connections int) {
	name := crowdOf(connections)
	out := filepath.Join(m.dir, fmt.Sprint(connections))
	script([]string{"OUT=" + out, fmt.Sprint("CROWD=", connections), "SERIES=crowd:norrland:10"}, "scripts/scenario", "series")
	path := filepath.Join(out, "crowd-norrland")
	result, err := workload.LoadResult(path + ".gz")
	if err != nil {
		m.fail(name, err)
		return
	}
	report := result.Report()
	m.add(name, result, fmt.Sprintf("%s cores=%.1f edge=%.1f", waits(report), numberIn(path+".cores"), numberIn(path+".edge-cores")*1e6/report.Overall.Rate))
}

var votedAgain = regexp.MustCompile(`voted again after [\d.]+ s`)

func (m *measurer) fault(name, seconds string, settings []string) {
	out := filepath.Join(m.dir, name)
	settings = append(settings, "OUT="+out, fmt.Sprint("SCALE=", *scale*faultScale),
		fmt.Sprintf("SERVE=--checkpoint-every %.0fMiB", max(*scale*faultCheckpointMiB, 1)))
	output := script(settings, "scripts/scenario", name, "--seconds", seconds)
	if name == "catch-up" && !votedAgain.MatchString(output) {
		m.fail(name, fmt.Errorf("the wiped replica did not vote again"))
		return
	}
	result := &workload.Result{}
	for _, step := range []string{"load", "send", "audit"} {
		part, err := workload.LoadResult(filepath.Join(out, step+".gz"))
		if err == nil {
			err = result.Merge(part)
		}
		if err != nil {
			m.fail(name, err)
			return
		}
	}
	report := result.Report()
	figures := waits(report)
	for _, c := range report.Conditions {
		if name == "catch-up" && c.Name != "replica down" {
			figures += fmt.Sprintf(" %s=%s", c.Name, rounded(c.P99Ms, 3))
		}
	}
	m.add(name, result, figures)
	m.plotted[name] = result
}

func waits(r *workload.Report) string {
	return fmt.Sprintf("p50=%s p99=%s max=%.0f miss=%s", rounded(r.Overall.P50Ms, 2), rounded(r.Overall.P99Ms, 3), r.LongestWaitMs, rounded(100*r.WorstMissShare, 2))
}

// add writes a result's line. Wrong answers appear only if there were any.
func (m *measurer) add(name string, result *workload.Result, figures string) {
	keys := 0
	for _, stream := range result.Spec.Streams {
		keys += stream.Keys
	}
	line, report := fmt.Sprintf("%s keys=%s %s", name, rounded(float64(keys)/1e6, 2), figures), result.Report()
	line += fmt.Sprint(" failed=", report.Overall.Failed)
	wrong := int(report.Wrong) + len(report.Audit.Mismatch)
	if report.Cluster != nil {
		wrong += len(report.Cluster.Diverged)
	}
	if wrong > 0 {
		log.Printf("%s: %v", name, report.Err())
		line += fmt.Sprint(" wrong=", wrong)
	}
	m.lines = append(m.lines, line)
}

// processor is the start of the model's name, which is enough to tell its family.
func processor() string {
	const mostWords = 4
	words := strings.Fields(strings.NewReplacer("(R)", "", "(TM)", "").Replace(procField("/proc/cpuinfo", "model name")))
	return strings.Join(words[:min(len(words), mostWords)], " ")
}

// procField is empty if the kernel does not say.
func procField(path, name string) string {
	text, _ := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		if key, value, _ := strings.Cut(line, ":"); strings.TrimSpace(key) == name {
			return strings.TrimSpace(value)
		}
	}
	return ""
}
