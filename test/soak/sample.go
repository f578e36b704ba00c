package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
)

// A sample is one second of one process. What could not be read is zero.
type sample struct {
	UnixMs  int64
	Process string

	// These come from the kernel.
	DiskMiB, ResidentMiB, PeakResidentMiB, OpenFiles, MachineLoad float64
	// OtherFilesMiB is a folder without its largest file, which has the saved state.
	OtherFilesMiB float64
	// These come from the process's metrics.
	Goroutines, HeapGoalMiB, Keys, Fullness, CheckpointID, Checkpoints float64
}

const (
	mib = 1 << 20
	// A folder is at its largest only briefly, at the end of a checkpoint.
	looksAtDisk = 10
)

// record samples every process until ctx ends.
func record(ctx context.Context, c *local.Cluster) error {
	file, err := os.OpenFile(inOut(samplesFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640)
	if err != nil {
		return err
	}
	defer file.Close()
	var samplers errgroup.Group
	for _, p := range c.Processes() {
		samplers.Go(func() (err error) {
			for ctx.Err() == nil && err == nil {
				err = json.NewEncoder(file).Encode(measure(p))
			}
			return err
		})
	}
	return samplers.Wait()
}

// measure takes a second.
func measure(p *local.Process) sample {
	s := sample{Process: p.Name}
	for range looksAtDisk {
		time.Sleep(time.Second / looksAtDisk)
		s.DiskMiB = max(s.DiskMiB, float64(p.DiskBytes())/mib)
	}
	s.UnixMs, s.OtherFilesMiB = time.Now().UnixMilli(), float64(bytesBesideLargest(p.Dir))/mib

	s.readProc(p)
	load, _ := os.ReadFile("/proc/loadavg")
	s.MachineLoad = after(load, "")

	metrics := scrape(p)
	metric := func(name string) float64 { return after(metrics, "\n"+name+" ") }
	s.Goroutines, s.HeapGoalMiB = metric("go_goroutines"), metric("go_memstats_next_gc_bytes")/mib
	s.Keys, s.Fullness = metric("tallyhouse_keys"), metric("tallyhouse_fullness_ratio")
	s.CheckpointID, s.Checkpoints = metric("tallyhouse_checkpoint_id"), metric("tallyhouse_checkpoints_total")
	return s
}

// readProc leaves a process out unless it has run throughout, since the kernel may give a dead one's id to any other.
func (s *sample) readProc(p *local.Process) {
	pid := p.PID()
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	files, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	if p.Running() && p.PID() == pid {
		s.ResidentMiB, s.PeakResidentMiB = after(status, "\nVmRSS:")/1024, after(status, "\nVmHWM:")/1024
		s.OpenFiles = float64(len(files))
	}
}

func bytesBesideLargest(dir string) int64 {
	var total, largest int64
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if file, err := entry.Info(); err == nil {
			total, largest = total+file.Size(), max(largest, file.Size())
		}
	}
	return total - largest
}

func scrape(p *local.Process) []byte {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	body, err := p.Client.Do(ctx, http.MethodGet, p.HTTP, "/metrics")
	if err != nil {
		return nil
	}
	defer body.Close()
	text, _ := io.ReadAll(body)
	return text
}

// after gives the number that follows label, or 0.
func after(text []byte, label string) float64 {
	_, rest, _ := strings.Cut(string(text), label)
	for field := range strings.FieldsSeq(rest) {
		number, _ := strconv.ParseFloat(field, 64)
		return number
	}
	return 0
}
