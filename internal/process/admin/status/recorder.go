package status

import (
	"context"
	"fmt"
	"os"
	"runtime/metrics"
	"slices"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

// keptSamples lets an operator who opens the page after an alarm see its cause.
const keptSamples = 300

// Sample is one second of a replica's life. Its counts are for that second.
type Sample struct {
	UnixSeconds int64 `json:"t"`
	// Steady means a voter throughout, so that Applied is not a replay.
	Steady  bool   `json:"steady"`
	Applied uint64 `json:"applied"`
	Fast    uint64 `json:"fast"`
	Classic uint64 `json:"classic"`
	// Failed counts commands that were shed, refused with OOM or left UNKNOWN.
	Failed          uint64   `json:"failed"`
	Latency         []uint64 `json:"latency"`
	Checkpoint      bool     `json:"checkpoint"`
	UnsavedLogBytes int64    `json:"history_bytes"`
}

// Recorder makes a replica's reports.
type Recorder struct {
	status  func() replica.Status
	version string
	started time.Time

	mu      sync.Mutex
	samples []Sample
	waits   []Waits
}

// NewRecorder returns a recorder that has no samples until it is Run.
func NewRecorder(status func() replica.Status, version string) *Recorder {
	return &Recorder{status: status, version: version, started: time.Now()}
}

// Run takes a sample on each whole second, so that different replicas' samples
// can be added up.
func (r *Recorder) Run(ctx context.Context) {
	for before := r.status(); ; {
		second := time.Now().Truncate(time.Second).Add(time.Second)
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(second)):
		}
		after := r.status()
		r.keep(between(before, after, second), waitsBetween(before, after))
		before = after
	}
}

func between(before, after replica.Status, at time.Time) Sample {
	failed := func(s replica.Status) uint64 { return s.CommandsShed + s.CommandsOOM + s.CommandsUnknown }
	s := Sample{
		UnixSeconds:     at.Unix(),
		Steady:          before.Ready && after.Ready,
		Applied:         growth(before.CommandsApplied, after.CommandsApplied),
		Fast:            growth(before.CommandsFast, after.CommandsFast),
		Classic:         growth(before.CommandsClassic, after.CommandsClassic),
		Failed:          growth(failed(before), failed(after)),
		Checkpoint:      after.CheckpointActive || after.Checkpoints != before.Checkpoints,
		UnsavedLogBytes: after.UnsavedLogBytes,
	}
	for i := range after.Latency {
		s.Latency = append(s.Latency, growth(before.Latency[i], after.Latency[i]))
	}
	return s
}

// growth allows for a counter that starts again with a new incarnation.
func growth(before, after uint64) uint64 {
	if after < before {
		return after
	}
	return after - before
}

func (r *Recorder) keep(s Sample, w Waits) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.samples, r.waits = Newest(append(r.samples, s), keptSamples), Newest(append(r.waits, w), JudgedSeconds)
}

// Newest returns the last n of some seconds' figures, or all if there are fewer.
func Newest[T any](seconds []T, n int) []T {
	return seconds[len(seconds)-min(max(n, 0), len(seconds)):]
}

// Report describes the replica now, with the samples of the last few seconds.
func (r *Recorder) Report(seconds int) *Report {
	report := &Report{
		Status:        r.status(),
		Version:       r.version,
		UptimeSeconds: int64(time.Since(r.started).Seconds()),
		ResidentBytes: residentBytes(),
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	report.Samples, report.Waits = slices.Clone(Newest(r.samples, seconds)), slices.Clone(r.waits)
	return report
}

// residentBytes asks the kernel where it can. Elsewhere it counts what the Go
// runtime holds.
func residentBytes() int64 {
	var mapped, resident int64
	statm, _ := os.ReadFile("/proc/self/statm")
	if _, err := fmt.Sscan(string(statm), &mapped, &resident); err == nil {
		return resident * int64(os.Getpagesize())
	}
	memory := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(memory)
	return int64(memory[0].Value.Uint64() - memory[1].Value.Uint64())
}
