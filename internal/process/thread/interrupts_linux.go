package thread

import (
	"os"
	"slices"
	"strconv"
	"strings"
)

// A device with one queue, as a virtual disk often is, has all its interrupts handled on one core. That can take a third of it, and
// a thread that is pinned there seems to be running meanwhile. It would be slow without ever waiting, and so never leave.

// interruptedCores are those that have handled far more than their share of the devices' interrupts since the boot.
func interruptedCores() []int {
	table, _ := os.ReadFile("/proc/interrupts")
	return parseInterrupts(string(table))
}

func parseInterrupts(table string) (interrupted []int) {
	head, rows, _ := strings.Cut(table, "\n")
	names := strings.Fields(head)
	counts, all := make([]float64, len(names)), 0.0
	for row := range strings.Lines(rows) {
		fields := strings.Fields(row)
		if isDevice := len(fields) > len(names) && fields[0][0] >= '0' && fields[0][0] <= '9'; !isDevice {
			continue
		}
		for i := range names {
			count, _ := strconv.ParseFloat(fields[1+i], 64)
			counts[i], all = counts[i]+count, all+count
		}
	}
	const leastShare, timesTheMean = 0.1, 2
	for i, name := range names {
		core, err := strconv.Atoi(strings.TrimPrefix(name, "CPU"))
		if err == nil && counts[i] > all*max(leastShare, timesTheMean/float64(len(names))) {
			interrupted = append(interrupted, core)
		}
	}
	return interrupted
}

// bestToClaim returns the place of the last core that is not interrupted, or -1.
func bestToClaim(cores, interrupted []int) int {
	for i, core := range slices.Backward(cores) {
		if !slices.Contains(interrupted, core) {
			return i
		}
	}
	return -1
}
