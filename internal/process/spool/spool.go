// Package spool stands between a process and the reader of its log, so that a reader
// which has stalled costs log lines, and never service.
package spool

import (
	"bytes"
	"io"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// maxBytes is what may wait for the output: some hundreds of lines.
const maxBytes = 128 << 10

// Writer takes whole lines, and is safe for concurrent use.
type Writer struct {
	out     io.Writer
	dropped func(lines int)

	mu      sync.Mutex
	waiting []byte
	// lost counts the lines that were dropped after those that wait.
	lost int
	// drained is closed when all is written. It is nil while nothing waits or is being written.
	drained chan struct{}
}

// New returns a Writer that writes to out. In the place of lines for which it had
// no room it calls dropped, which may write to out itself.
func New(out io.Writer, dropped func(lines int)) *Writer {
	return &Writer{out: out, dropped: dropped}
}

// Write never fails. If the output is idle, it waits a moment for it, so that a crash does not take the line that explains it.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	if w.lost > 0 || len(w.waiting) > 0 && len(w.waiting)+len(line) > maxBytes {
		w.lost++
	} else {
		w.waiting = append(w.waiting, line...)
	}
	wasIdle := w.drained == nil
	if wasIdle {
		w.drained = make(chan struct{})
		go w.drain()
	}
	w.mu.Unlock()
	if wasIdle {
		w.await(timeouts.LogLine)
	}
	return len(line), nil
}

// Flush waits until all is written, or the output has had its time.
func (w *Writer) Flush() { w.await(timeouts.LastLogLines) }

func (w *Writer) await(patience time.Duration) {
	w.mu.Lock()
	drained := w.drained
	w.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(patience):
		}
	}
}

func (w *Writer) drain() {
	for lines, lost := w.take(); len(lines) > 0; lines, lost = w.take() {
		// One write for each line: a pipe then keeps it whole among other processes' lines.
		for line := range bytes.Lines(lines) {
			w.out.Write(line) // There is nowhere to report a failure.
		}
		if lost > 0 {
			w.dropped(lost)
		}
	}
}

// take returns what waits. If that is nothing, the output is idle from now on.
func (w *Writer) take() (lines []byte, lost int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	lines, lost, w.waiting, w.lost = w.waiting, w.lost, nil, 0
	if len(lines) == 0 {
		close(w.drained)
		w.drained = nil
	}
	return lines, lost
}
