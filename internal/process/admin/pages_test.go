package admin

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
)

// unread is a client that takes nothing until it is released.
type unread struct {
	*httptest.ResponseRecorder
	release <-chan struct{}
	held    *atomic.Int64
}

func (u unread) Write(b []byte) (int, error) {
	u.held.Add(int64(len(b)))
	<-u.release
	return len(b), nil
}

func TestPagesAreMadeInTurnAndUnreadOnesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requests, poolBytes = 30, 1 << 20
		var making, held atomic.Int64
		finish, release := make(chan struct{}), make(chan struct{})
		pool, metrics := share.NewPool(poolBytes), prometheus.NewRegistry()
		metrics.MustRegister(Collector(func(m Scrape) {
			making.Add(1)
			<-finish
			m.Gauge("long", "A long page.", 1, "label", strings.Repeat("x", 200<<10))
		}))
		handler := New(t.Context(), Config{NotReady: alwaysReady, Buffers: pool, Metrics: metrics, Log: slog.Default()})
		scrape := func(w http.ResponseWriter) { handler.ServeHTTP(w, httptest.NewRequest("GET", "/metrics", nil)) }

		for range requests {
			go scrape(unread{httptest.NewRecorder(), release, &held})
		}
		if synctest.Wait(); making.Load() != 1 {
			t.Errorf("%d pages are being made at once", making.Load())
		}
		close(finish)
		if synctest.Wait(); making.Load() != requests || held.Load() > poolBytes+sparePageBytes {
			t.Errorf("%d requests had their turn, and %d bytes wait to be read", making.Load(), held.Load())
		}
		close(release)
		synctest.Wait()
		last := httptest.NewRecorder()
		if scrape(last); last.Code != http.StatusOK || pool.Taken() != 0 {
			t.Errorf("afterwards a page got %d, and %d bytes are taken", last.Code, pool.Taken())
		}
	})
}
