package main

import (
	"fmt"
	"io"
	"os"
	"sort"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// sample has the machine's totals at a Unix time in nanoseconds.
type sample struct {
	at                  int64
	stolenMs, writtenMB float64
}

type samples []sample

func sampleMachine(out io.Writer) {
	proc, disks := must(procfs.NewDefaultFS()), must(blockdevice.NewDefaultFS())
	for at := range time.Tick(10 * time.Millisecond) {
		var sectors uint64
		for _, disk := range must(disks.ProcDiskstats()) {
			sectors = max(sectors, disk.WriteSectors)
		}
		fmt.Fprintln(out, at.UnixNano(), 1000*must(proc.Stat()).CPUTotal.Steal, float64(sectors)*512/1e6)
	}
}

func loadSamples(path string) (all samples) {
	for line := range strings.Lines(string(must(os.ReadFile(path)))) {
		var s sample
		if _, err := fmt.Sscan(line, &s.at, &s.stolenMs, &s.writtenMB); err == nil {
			all = append(all, s)
		}
	}
	return all
}

// describe has the cores that the host withheld, and the MB a second that were written.
func (all samples) describe(from, to int64) string {
	after := func(at int64) int { return sort.Search(len(all)-1, func(i int) bool { return all[i].at >= at }) }
	a, b := all[max(after(from)-1, 0)], all[after(to)]
	ms := float64(b.at-a.at) / 1e6
	return fmt.Sprintf("h%.2g d%.0f", (b.stolenMs-a.stolenMs)/ms, 1000*(b.writtenMB-a.writtenMB)/ms)
}
