package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
)

// The client is an edge inside, and speaks the native protocol, so this tests those too.
func TestARefusedCallIsSentAgainAndNoEarlierOne(t *testing.T) {
	backend := submittest.NewBusy("retried")
	c := dial(t, serve(resp.Config{Backend: backend}))
	if err := c.Add(t.Context(), "earlier", 1); err != nil {
		t.Fatal(err)
	}
	_, err := c.Reserve(t.Context(), "retried", "h", 1, time.Minute)
	if ran := backend.Ran(); err != nil || !slices.Equal(ran, []string{"earlier", "retried"}) {
		t.Errorf("it gave %v, and what ran is %q", err, ran)
	}
}
