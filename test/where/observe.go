//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/google/pprof/profile"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

type process struct{ pid, address string }

// observation is a process at the start and the end of a span, and its profile in between.
type observation struct {
	name          string
	before, after state
	profile       *profile.Profile
}

type state struct {
	at      time.Time
	metrics metrics
	// running and runnable are the seconds that all its threads have had a core, and have waited for one.
	running, runnable float64
}

func (o observation) seconds() float64 { return o.after.at.Sub(o.before.at).Seconds() }

func (p process) observe(ctx context.Context, span time.Duration) (o observation, err error) {
	if o.before, err = p.state(ctx); err != nil {
		return o, err
	}
	encoded, err := p.get(ctx, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", span.Seconds()))
	if err != nil {
		return o, err
	}
	if o.after, err = p.state(ctx); err != nil {
		return o, err
	}
	if o.name = "replica " + p.address; o.isEdge() {
		o.name = "edge " + p.address
	}
	if *profiles != "" {
		if err := os.WriteFile(filepath.Join(*profiles, p.address+".pprof"), encoded, 0o644); err != nil {
			return o, err
		}
	}
	o.profile, err = profile.ParseData(encoded)
	return o, err
}

func (o observation) isEdge() bool { return o.after.metrics["tallyhouse_edge_commands_total"] != nil }

func (p process) state(ctx context.Context) (s state, err error) {
	page, err := p.get(ctx, "/metrics")
	if err != nil {
		return s, err
	}
	s.at = time.Now()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	if s.metrics, err = parser.TextToMetricFamilies(bytes.NewReader(page)); err != nil {
		return s, err
	}
	threads, _ := filepath.Glob("/proc/" + p.pid + "/task/*/schedstat")
	if len(threads) == 0 {
		return s, fmt.Errorf("there is no process %s", p.pid)
	}
	for _, thread := range threads {
		var running, runnable float64
		if line, err := os.ReadFile(thread); err == nil { // a thread may have ended
			fmt.Sscan(string(line), &running, &runnable)
		}
		s.running, s.runnable = s.running+running/1e9, s.runnable+runnable/1e9
	}
	return s, nil
}

func (p process) get(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.address+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", request.URL, response.Status)
	}
	return io.ReadAll(response.Body)
}

// hostTicks is the time of all the machine's cores.
type hostTicks struct{ all, busy, stolen float64 }

func readHost() (hostTicks, error) {
	stat, err := os.ReadFile("/proc/stat")
	if err != nil {
		return hostTicks{}, err
	}
	var user, nice, system, idle, disk, hard, soft, stolen float64
	_, err = fmt.Sscanf(string(stat), "cpu %f %f %f %f %f %f %f %f", &user, &nice, &system, &idle, &disk, &hard, &soft, &stolen)
	busy := user + nice + system + hard + soft
	return hostTicks{busy + idle + disk + stolen, busy, stolen}, err
}
