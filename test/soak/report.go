package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
)

// A gauge is something that must level off.
type gauge struct {
	name string
	of   func(*sample) float64
	// bound is the most that a replica may have, if there is a limit.
	bound *int
}

var disk = gauge{"disk MiB", func(s *sample) float64 { return s.DiskMiB }, diskMiB}

var gauges = []gauge{
	disk,
	{"other files MiB", func(s *sample) float64 { return s.OtherFilesMiB }, nil},
	{"resident MiB", func(s *sample) float64 { return s.ResidentMiB }, memoryMiB},
	{"open files", func(s *sample) float64 { return s.OpenFiles }, nil},
	{"goroutines", func(s *sample) float64 { return s.Goroutines }, nil},
	{"keys", func(s *sample) float64 { return s.Keys }, nil},
}

const (
	// A gauge is level if its median in the last quarter of the run is at most
	// this many times that in the second. The first quarter is for warming up.
	levelWithin = 1.1
	// A shorter run than this has not warmed up by its second quarter.
	leastSamplesForLevel = 500
)

// series is one process's samples, in order.
type series []sample

// report judges and plots the run in the -out folder.
func report() error {
	processes, err := readSamples()
	if err != nil {
		return err
	}
	marks, err := os.ReadFile(inOut(marksFile))
	if err != nil {
		return err
	}
	printLevels(processes)
	var verdicts []error
	for _, p := range processes {
		verdicts = append(verdicts, p.checkBounds(), p.withoutRegrowth(processes, string(marks)).checkLevel())
	}
	result, err := workload.LoadResult(inOut(resultFile))
	if err == nil {
		load := result.Report()
		for _, s := range load.Streams {
			fmt.Printf("%s %d of %d requests failed\n", s.Name, s.Failed, s.Requests)
		}
		err = errors.Join(load.Err(), os.WriteFile(inOut(plotFile), plot(processes, load), 0o640))
	}
	return errors.Join(append(verdicts, err)...)
}

// readSamples gives a series for each process, in the order of their names.
func readSamples() (processes []series, err error) {
	file, err := os.Open(inOut(samplesFile))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	byProcess := map[string]series{}
	for lines := json.NewDecoder(file); err == nil; {
		var s sample
		if err = lines.Decode(&s); err == nil {
			byProcess[s.Process] = append(byProcess[s.Process], s)
		}
	}
	if err != io.EOF {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(byProcess)) {
		processes = append(processes, byProcess[name])
	}
	return processes, nil
}

func (p series) name() string    { return p[0].Process }
func (p series) isReplica() bool { return strings.HasPrefix(p.name(), "replica") }

// sorted leaves out the samples in which the gauge could not be read.
func (p series) sorted(of func(*sample) float64) (values []float64) {
	for i := range p {
		if v := of(&p[i]); v > 0 {
			values = append(values, v)
		}
	}
	slices.Sort(values)
	return values
}

// quantile is 0 for no values.
func quantile(sorted []float64, q float64) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[min(int(q*float64(len(sorted))), len(sorted)-1)]
}

func (p series) peak(of func(*sample) float64) float64 { return quantile(p.sorted(of), 1) }

// peakResidentMiB is the kernel's own high-water mark, so no peak falls between samples.
func (p series) peakResidentMiB() float64 {
	return p.peak(func(s *sample) float64 { return s.PeakResidentMiB })
}

func (p series) secondAndLastQuarter(g gauge) (second, last float64) {
	n := len(p) / 4
	return quantile(p[n:2*n].sorted(g.of), 0.5), quantile(p[3*n:].sorted(g.of), 0.5)
}

func (p series) checkBounds() error {
	files, memory := p.peak(disk.of), p.peakResidentMiB()
	if p.isReplica() && (files > float64(*diskMiB) || memory > float64(*memoryMiB)) {
		return fmt.Errorf("%s passed a bound: disk %.1f of %d MiB, memory %.1f of %d MiB", p.name(), files, *diskMiB, memory, *memoryMiB)
	}
	return nil
}

func (p series) checkLevel() (err error) {
	for _, g := range gauges {
		if second, last := p.secondAndLastQuarter(g); len(p) >= leastSamplesForLevel && last > second*levelWithin {
			err = errors.Join(err, fmt.Errorf("%s: %s grew from %.1f to %.1f", p.name(), g.name, second, last))
		}
	}
	return err
}

func printLevels(processes []series) {
	fmt.Println("\nFrom outside: the median in the second quarter → in the last (the peak)")
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, g := range gauges {
		fmt.Fprint(table, "\t", g.name)
	}
	fmt.Fprintln(table, "\thigh-water MiB")
	for _, p := range processes {
		fmt.Fprint(table, p.name())
		for _, g := range gauges {
			second, last := p.secondAndLastQuarter(g)
			fmt.Fprintf(table, "\t%.0f → %.0f (%.0f)", second, last, p.peak(g.of))
		}
		fmt.Fprintf(table, "\t%.1f\n", p.peakResidentMiB())
	}
	table.Flush()
}
