package spool

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// output takes nothing until it is opened.
type output struct {
	open chan struct{}
	bytes.Buffer
}

func (o *output) Write(line []byte) (int, error) {
	<-o.open
	return o.Buffer.Write(line)
}

func start() (*Writer, *output) {
	out := &output{open: make(chan struct{})}
	return New(out, func(lines int) { fmt.Fprintln(out, "dropped", lines) }), out
}

func TestALineIsOutWhenWriteReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, out := start()
		close(out.open)
		if fmt.Fprintln(w, "last words"); out.String() != "last words\n" {
			t.Errorf("the output has %q", out)
		}
	})
}

func TestAStalledOutputCostsOneWaitAndLinesThatAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, excess = 16, 100
		w, out := start()
		began, want := time.Now(), ""
		for i := range 1 + maxBytes/lineBytes + excess {
			line := fmt.Sprintf("%*d\n", lineBytes-1, i)
			if w.Write([]byte(line)); i <= maxBytes/lineBytes {
				want += line
			}
		}
		if w.Flush(); time.Since(began) != timeouts.LogLine+timeouts.LastLogLines {
			t.Errorf("the writers waited for %v", time.Since(began))
		}
		close(out.open)
		w.Flush()
		fmt.Fprintln(w, "later")
		if rest, ok := strings.CutPrefix(out.String(), want); !ok || rest != fmt.Sprintf("dropped %d\nlater\n", excess) {
			t.Errorf("the output ends with %q", rest[max(0, len(rest)-100):])
		}
	})
}
