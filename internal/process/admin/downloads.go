package admin

import (
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// oneAtATime bounds the memory of a backup or a profile, which is too large to
// be made first and charged afterwards as a page is. The other requests wait.
func oneAtATime(serve http.HandlerFunc) http.HandlerFunc {
	turn := make(chan struct{}, 1)
	return func(w http.ResponseWriter, r *http.Request) {
		select {
		case turn <- struct{}{}:
		case <-r.Context().Done():
			return
		}
		defer func() { <-turn }()
		serve(download{w}, r)
	}
}

// download gives each write its own deadline.
type download struct{ http.ResponseWriter }

// Unwrap lets a ResponseController flush it.
func (d download) Unwrap() http.ResponseWriter { return d.ResponseWriter }

func (d download) Write(p []byte) (int, error) {
	http.NewResponseController(d.ResponseWriter).SetWriteDeadline(time.Now().Add(timeouts.DownloadStall))
	return d.ResponseWriter.Write(p)
}

// serveTrace ends the trace early if its reader does not keep up, by failing a
// write. Stopping it would not do: that waits for the write, and traces meanwhile.
func serveTrace(w http.ResponseWriter, r *http.Request) {
	pprof.Trace(&traceStream{ResponseWriter: w}, r)
}

type traceStream struct {
	http.ResponseWriter
	// lag grows during writes, and shrinks between them.
	lag   time.Duration
	wrote time.Time
}

func (t *traceStream) Write(p []byte) (int, error) {
	began := time.Now()
	t.lag = max(0, t.lag-began.Sub(t.wrote))
	http.NewResponseController(t.ResponseWriter).SetWriteDeadline(began.Add(timeouts.RuntimeTraceLag - t.lag))
	n, err := t.ResponseWriter.Write(p)
	t.wrote = time.Now()
	t.lag += t.wrote.Sub(began)
	return n, err
}
