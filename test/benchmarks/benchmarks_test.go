package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
)

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// rendered works on copies, in a folder laid out as docs/ is.
func rendered(t *testing.T, data, page string) (text, dir string) {
	t.Helper()
	dir = filepath.Join(t.TempDir(), "benchmarks")
	dataPath, pagePath := filepath.Join(dir, "runs.txt"), dir+".md"
	os.Mkdir(dir, 0o755)
	os.WriteFile(dataPath, []byte(data), 0o644)
	os.WriteFile(pagePath, []byte(page), 0o644)
	if err := render(dataPath, pagePath); err != nil {
		t.Fatal(err)
	}
	return read(t, pagePath), dir
}

func TestThePageIsThatOfItsData(t *testing.T) {
	page := read(t, "../../docs/benchmarks.md")
	if text, _ := rendered(t, read(t, "../../docs/benchmarks/runs.txt"), page); text != page {
		t.Error("docs/benchmarks.md is out of date: run go run ./test/benchmarks render")
	}
}

func TestThePageHidesNoBadRun(t *testing.T) {
	const data = `run commit=old rate=300000
norrland p99=1 miss=0
end
ario series took 65 s
run commit=new rate=300000
norrland p99=8 miss=0.01
peak norrland rate=2100 failed=0
peak metered rate=600
catch-up p99=9 miss=0 baseline=10 checkpoint=12
plot catch-up stride=0.5 marks=calm@0.2 points=4/8/9/300/0,4/8/9/300/0c
end
run commit=new rate=300000
norrland p99=41 miss=3.5 failed=7 wrong=2
peak norrland rate=1900 failed=3
peak metered rate=500
flat broken=1
catch-up p99=30 miss=2 baseline=4 checkpoint=10 catch-up=5
plot catch-up stride=0.5 marks=wipe_3@0.2 points=4/8/9/300/0,9/30/55/280/6000ud
end
`
	page, dir := rendered(t, data, "before\n"+beginMark+"stale\n"+endMark+"after\n")
	for _, want := range []string{
		"before\n", "after\n", "2 runs of commit new",
		"| 8 to 41 | 0.01 to 3.5% | 7 | 0.01%: **missed** in 1 of 2 runs |",
		"| `norrland` | 1900 to 2100 | 3 | 2000: **missed** in 1 of 2 runs |",
		"| `metered` | 500 to 600 |  | 1200: **missed** |",
		"| at most 2x | 1.2 to 2.5x | **missed** in 1 of 2 runs |",
		"| at most 2x | 1.25x | met, but measured in only 1 of 2 runs |",
		"In run 2, `norrland` had 2 wrong", "In run 2, `flat` did not finish",
	} {
		if !strings.Contains(page, want) {
			t.Errorf("the page lacks %q:\n%s", want, page)
		}
	}
	if strings.Contains(page, "stale") || strings.Contains(page, "No answer was wrong") {
		t.Errorf("the page says too much:\n%s", page)
	}
	if plot := read(t, filepath.Join(dir, "catch-up.svg")); !strings.Contains(plot, "wipe 3") {
		t.Error("the plot is not of the worse run")
	}
}

func TestARunThatWasCutShortIsRefused(t *testing.T) {
	for _, data := range []string{"", "run commit=a\nnorrland p99=1\n", "run commit=a\nrun commit=a\nend\n"} {
		if _, err := parse(data); err == nil {
			t.Errorf("%q was accepted", data)
		}
	}
}

// Slow runs have the longest figures.
func TestEvenABadRunFitsItsLimit(t *testing.T) {
	const twoSecondsBucket, seconds = 540, 20
	step := workload.Step{Waits: workload.Histogram{First: twoSecondsBucket, Counts: []int64{30_000}}, Late: 30_000}
	result := &workload.Result{Marks: []workload.Mark{{Label: "freeze coordinator"}, {Label: "freeze coordinator"}}}
	for range 10 * seconds {
		result.Traffic.Timeline = append(result.Traffic.Timeline, step)
	}
	m := &measurer{plotted: map[string]*workload.Result{"catch-up": result, "freezes": result}}
	for range 16 {
		m.lines = append(m.lines, "long-keys keys=21 p50=2000 p99=2000 max=2000 miss=100 cores=10.5 failed=1234567")
	}
	text := m.text("run commit=1a2b3c4-dirty rate=300000 cores=32 cpu=Intel_Xeon_Platinum_8581C took=240")
	if len(text) >= mostRunBytes {
		t.Errorf("it takes %d bytes", len(text))
	}
	runs, err := parse(text)
	if err != nil {
		t.Fatal(err)
	}
	if chart, err := decodeChart(runs[0]["plot freezes"]); err != nil || chart.Seconds != seconds || chart.Points[0].MissShare != 1 {
		t.Errorf("the plot came back as %+v, %v", chart, err)
	}
}
