package demo

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
)

// Terminal codes.
const (
	red, green, yellow, blue, faint = "31", "32", "33", "1;34", "2"

	// A wrapped line would spoil the count of lines to go back over.
	wrapOff, wrapOn       = "\x1b[?7l", "\x1b[?7h"
	eraseLine, eraseBelow = "\x1b[K", "\x1b[J"
)

const (
	redrawEvery  = 200 * time.Millisecond
	shownSeconds = 40
)

var stateColours = map[string]string{
	status.Coordinator: blue, status.Voter: green, status.CatchingUp: yellow, status.Waiting: red, status.Isolated: red, status.Stalled: red, status.Down: red,
}

// screen is the live display. On a terminal it is one picture of at most 24
// lines of 80, drawn over itself; elsewhere, a line for each second and event.
type screen struct {
	out    io.Writer
	redraw bool

	mu      sync.Mutex
	began   time.Time // the traffic
	stage   string
	seconds []workload.Summary
	events  []string
	drawn   int // lines
}

func newScreen(out io.Writer, redraw bool) *screen {
	return &screen{out: out, redraw: redraw, began: time.Now(), stage: "loading"}
}

func (s *screen) say(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	event := fmt.Sprintf("%5.1f s  %s", time.Since(s.began).Seconds(), fmt.Sprintf(format, args...))
	if s.events = append(s.events, event); !s.redraw {
		fmt.Fprintln(s.out, event)
	}
}

func (s *screen) progress(p workload.Progress) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stage = fmt.Sprintf("%s: %s of %s keys", p.Stage, status.Commas(int64(p.Done)), status.Commas(int64(p.Total)))
	line := s.stage
	if p.Stage == "sending" {
		s.began = time.Now().Add(-time.Duration(p.Done * float64(time.Second)))
		if s.stage = fmt.Sprintf("gateways spending through the edge: %.0f of %.0f s", p.Done, p.Total); p.Done < 1 {
			return // only part of a second
		}
		s.seconds = append(s.seconds, p.Last)
		line = fmt.Sprintf("%5.1f s  %8s answers/s   p99 %5.1f ms   %d failed", p.Done, status.Commas(int64(p.Last.Rate)), p.Last.P99Ms, p.Last.Failed)
	}
	if !s.redraw {
		fmt.Fprintln(s.out, line)
	}
}

// follow keeps the picture current. stop draws it a last time.
func (s *screen) follow(ctx context.Context, look func(context.Context) status.View) (stop func()) {
	if !s.redraw {
		return func() {}
	}
	done := make(chan struct{})
	var drawing sync.WaitGroup
	drawing.Go(func() {
		for last := false; !last && ctx.Err() == nil; s.draw(look(ctx)) {
			select {
			case <-done:
				last = true
			case <-time.After(redrawEvery):
			}
		}
	})
	return func() { close(done); drawing.Wait() }
}

func (s *screen) draw(view status.View) {
	s.mu.Lock()
	defer s.mu.Unlock()
	lines := slices.Concat([]string{s.stage, ""}, s.charts(), []string{""}, s.replicas(view), []string{""}, s.events)
	back := strings.Repeat("\x1b[A", s.drawn)
	fmt.Fprint(s.out, "\r"+back+wrapOff+strings.Join(lines, eraseLine+"\n")+eraseLine+"\n"+eraseBelow+wrapOn)
	s.drawn = len(lines)
}

func (s *screen) charts() []string {
	shown := s.seconds[max(0, len(s.seconds)-shownSeconds):]
	chart := func(label, colour, format string, of func(workload.Summary) float64) string {
		values := []float64{0}
		for _, second := range shown {
			values = append(values, of(second))
		}
		return fmt.Sprintf("  %-10s"+format+"  %s", label, values[len(values)-1], s.paint(colour, sparkline(values[1:], slices.Max(values))))
	}
	return []string{
		chart("answers/s", green, "%7.0f", func(w workload.Summary) float64 { return w.Rate }),
		chart("p99, ms", yellow, "%7.1f", func(w workload.Summary) float64 { return w.P99Ms }),
		chart("failed", red, "%7.0f", func(w workload.Summary) float64 { return float64(w.Failed) }),
	}
}

func sparkline(values []float64, top float64) string {
	bars := []rune("▁▂▃▄▅▆▇")
	var line []rune
	for _, v := range values {
		if v == 0 {
			line = append(line, ' ')
		} else {
			line = append(line, bars[int(v/top*float64(len(bars)-1)+0.5)])
		}
	}
	return string(line)
}

func (s *screen) replicas(view status.View) []string {
	lines := []string{s.paint(faint, "                               keys  fast path  newest checkpoint")}
	for _, m := range view.Replicas {
		state := s.paint(stateColours[m.State], fmt.Sprintf("%-12s", m.State))
		lines = append(lines, fmt.Sprintf("  replica-%d  %s %s", m.ID, state, details(m.Report)))
	}
	return lines
}

func details(r *status.Report) string {
	switch {
	case r == nil:
		return ""
	case r.CatchUp != nil:
		return status.Progress(*r.CatchUp)
	}
	_, fastShare := r.RecentProposals()
	return fmt.Sprintf("%9s  %9s  %s", status.Commas(r.Keys), fastShare, r.Checkpoint())
}

func (s *screen) paint(colour, text string) string {
	if !s.redraw {
		return text
	}
	return "\x1b[" + colour + "m" + text + "\x1b[0m"
}
