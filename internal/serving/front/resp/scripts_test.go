package resp

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
	"github.com/tallyhouse/tallyhouse/internal/state/script/library"
)

func TestAPipelineDoesNotAskForAMissingScriptAtEveryCall(t *testing.T) {
	const calls, source = 200, "return 1"
	var asked atomic.Int32
	var loaded atomic.Bool
	scripts := &library.Library{Fetch: func(context.Context, string, []byte) ([]byte, bool) {
		asked.Add(1)
		return []byte(source), loaded.Load()
	}}
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{}), Scripts: scripts})
	w, hash := dial(t, addr), script.HashOf([]byte(source)).String()
	w.send(slices.Repeat([]string{"EVALSHA " + hash + " 0"}, calls)...)
	for range calls {
		w.expect("-NOSCRIPT…")
	}
	if asked.Load() > calls/4 {
		t.Errorf("the replicas were asked %d times", asked.Load())
	}
	loaded.Store(true)
	w.play("EVALSHA " + hash + " 0 → 1")
}
