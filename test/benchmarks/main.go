// Benchmarks makes docs/benchmarks.md, in two steps that need not run on the
// same machine. Run it from the repository's root, after "make build".
//
//	go run ./test/benchmarks measure   # one run of everything, in thirteen minutes
//	go run ./test/benchmarks render    # the page's tables and plots, from the data file
//	go run ./test/benchmarks           # three runs, and then the page
//	go run ./test/benchmarks main-job  # the main targets alone, held against the data file
//
// Measuring appends a run's lines to the data file, and ends by printing them.
// Lines that were printed elsewhere can be appended by hand, as they are.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
)

var (
	dataPath = flag.String("data", "docs/benchmarks/runs.txt", "the data `file`; plots go beside it")
	pagePath = flag.String("page", "docs/benchmarks.md", "the `file` whose tables are replaced")
	binary   = flag.String("bin", "bin/tallyhouse", "the `program` to measure")
	rate     = flag.Int("rate", 300_000, "commands a second")
	scale    = flag.Float64("scale", 1, "multiplies the keys, to try this out on a small machine")
	peakTime = flag.Int("peak-seconds", 60, "how long main-job keeps up each peak")
	runs     = flag.Int("runs", 3, "runs to make when no step is named")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	var err error
	switch step := flag.Arg(0); {
	case flag.NArg() > 1:
		err = fmt.Errorf("flags go before %q", step)
	case step == "measure":
		err = measureAndRecord()
	case step == "render":
		err = render(*dataPath, *pagePath)
	case step == "main-job":
		err = checkMainJob()
	case step == "":
		err = measureAndRender()
	default:
		err = fmt.Errorf("there is no step %q: choose measure, render or main-job", step)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func measureAndRender() error {
	for range *runs {
		if err := measureAndRecord(); err != nil {
			return err
		}
	}
	return render(*dataPath, *pagePath)
}

func measureAndRecord() error {
	text, err := measure((*measurer).everything)
	if err != nil {
		return err
	}
	fmt.Print(text)
	file, err := os.OpenFile(*dataPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	if _, err := file.WriteString("\n" + text); err != nil {
		file.Close()
		return err
	}
	return file.Close()
}
