package resp

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// flood sends commands with large replies, and never reads, until it is cut off.
func flood(w *wire) {
	cmd := []byte(frame("ECHO", strings.Repeat("x", 1000)))
	for chunk := bytes.Repeat(cmd, 64); ; {
		if _, err := w.Write(chunk); err != nil {
			return
		}
	}
}

// peakUntil watches the server's buffers, and that a bystander is served.
func peakUntil(t *testing.T, s *Server, bystander *wire, done func(Stats) bool) (peak int64) {
	t.Helper()
	eventually(t, "the offenders are closed", func() bool {
		bystander.play("TH.ADD k 1 → OK")
		stats := s.Stats()
		peak = max(peak, stats.BufferBytes)
		return done(stats)
	})
	return peak
}

func TestAClientThatNeverReadsIsBoundedAndThenClosed(t *testing.T) {
	t.Parallel()
	s, addr := start(t, Config{Limits: Limits{StallTimeout: time.Second}})
	go flood(dial(t, addr))
	peak := peakUntil(t, s, dial(t, addr), func(s Stats) bool { return s.ClosedStalled == 1 })
	if peak > 3*maxOutputBytes {
		t.Errorf("it held %d bytes", peak)
	}
}

func TestConnectionsTogetherKeepToTheBudget(t *testing.T) {
	t.Parallel()
	const budget, offenders = 1 << 20, 8
	s, addr := start(t, Config{Limits: Limits{MaxBufferBytes: budget, StallTimeout: time.Second}})
	for range offenders {
		go flood(dial(t, addr))
	}
	peak := peakUntil(t, s, dial(t, addr), func(s Stats) bool { return s.ClosedStalled == offenders })
	// A buffer is counted after it has grown, so the total can pass the budget.
	if peak > 2*budget {
		t.Errorf("they held %d bytes", peak)
	}
}

func TestHalfSentCommandsCannotHoardTheBudget(t *testing.T) {
	const budget, offenders = 300 << 10, 20
	s, addr := start(t, Config{Limits: Limits{MaxBufferBytes: budget, StallTimeout: 400 * time.Millisecond}})
	for range offenders {
		io.WriteString(dial(t, addr), "*2\r\n$4\r\nECHO\r\n$200000\r\n"+strings.Repeat("x", 60_000))
	}
	peak := peakUntil(t, s, dial(t, addr), func(s Stats) bool {
		return s.Accepted > offenders && s.Connections <= offenders/2 && s.BufferBytes <= budget
	})
	if peak > 2*budget+offenders*2*allowanceBytes {
		t.Errorf("they held %d bytes", peak)
	}
}

func TestAStarvedPipelineStillCompletes(t *testing.T) {
	_, addr := start(t, Config{Limits: Limits{MaxBufferBytes: 1}})
	w := dial(t, addr)
	go io.WriteString(w, strings.Repeat("TH.ADD k 1\r\nGET k\r\n", 2500))
	w.expect(slices.Repeat([]string{"OK"}, 5000)...)
}

func TestAQuietConnectionGivesItsBuffersBack(t *testing.T) {
	s, addr := start(t, Config{Limits: Limits{StallTimeout: 400 * time.Millisecond}})
	w := dial(t, addr)
	w.send(slices.Repeat([]string{"TH.ADD k 1"}, 5000)...)
	w.expect(slices.Repeat([]string{"OK"}, 5000)...)
	eventually(t, "it is trimmed", func() bool { return s.Stats().BufferBytes == firstInputBytes })
	w.play("GET k → OK")
}

func TestAPageOfKeysNeedsMemory(t *testing.T) {
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{}), Limits: Limits{MaxBufferBytes: 1}})
	w := dial(t, addr)
	for i := range 100 {
		w.play(fmt.Sprintf("TH.ADD %0500d 1 → OK", i))
	}
	w.play("SCAN 0 COUNT 1000 → -TRYAGAIN: the server is short of memory for large commands")
}

// A connection that is aside takes no replies, and its inbox has no limit.
func TestAConnectionGoesAsideOnlyWhenNoReplyIsDue(t *testing.T) {
	t.Parallel()
	var replied atomic.Bool
	backend := slowBackend{constant(command.AppendOK(nil)), &replied}
	_, addr := start(t, Config{Backend: backend, Info: func() []Field {
		if !replied.Load() {
			t.Error("INFO ran while a reply was due")
		}
		return nil
	}})
	w := dial(t, addr)
	w.send("GET k", "INFO tallyhouse")
	w.expect("OK", "…")
}

// slowBackend delivers one pack of replies, after a while.
type slowBackend struct {
	constant
	replied *atomic.Bool
}

func (b slowBackend) Open(deliver func(submit.Pack)) submit.Source {
	return b.constant.Open(func(replies submit.Pack) {
		replies = slices.Clone(replies)
		time.AfterFunc(100*time.Millisecond, func() {
			b.replied.Store(true)
			deliver(replies)
		})
	})
}
