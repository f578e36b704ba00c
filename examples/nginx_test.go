package examples

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestNginxDoesNotAskASecondEdgeWhatTheFirstMayHaveCharged(t *testing.T) {
	var charges atomic.Int64
	dyingEdge := func() string {
		edge := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			charges.Add(1)
			panic(http.ErrAbortHandler)
		}))
		t.Cleanup(edge.Close)
		return edge.Listener.Addr().String()
	}
	e := startNginx(t, "nginx/forward-auth.conf", "127.0.0.1:8379", dyingEdge()+"; server "+dyingEdge())
	if e.get("X-Api-Key: ann").expect(t, 500, ""); charges.Load() != 1 {
		t.Errorf("one request was charged %d times", charges.Load())
	}
}
