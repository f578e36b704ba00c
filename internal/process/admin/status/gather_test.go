package status

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

func TestADistantReplicaIsHeardAndAFrozenOneIsNot(t *testing.T) {
	t.Parallel()
	var addrs []string
	for _, delay := range []time.Duration{timeouts.StatusGather * 9 / 8, time.Hour} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			select {
			case <-time.After(delay):
				json.NewEncoder(w).Encode(Report{})
			case <-r.Context().Done():
			}
		}))
		defer server.Close()
		addrs = append(addrs, server.Listener.Addr().String())
	}
	if answers := NewClient(nil).Gather(t.Context(), addrs, 0); answers[0].Err != nil || !errors.Is(answers[1].Err, context.DeadlineExceeded) {
		t.Errorf("the distant one gave %v, and the frozen one %v", answers[0].Err, answers[1].Err)
	}
}
