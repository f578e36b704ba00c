package resp

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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

// rate-limit-redis would fail every later request with that load's error.
func TestALoadThatGetsNoTurnAtTheReplicasStillLoads(t *testing.T) {
	t.Parallel()
	s, addr := start(t, Config{Backend: submittest.New(submittest.Options{})})
	s.loading.Take("somebody who waits for the replicas", nil)
	defer s.loading.Release()
	hash := script.HashOf([]byte("return(7)")).String()
	dial(t, addr).play("SCRIPT LOAD return(7) → \"" + hash + "\"\nEVALSHA " + hash + " 0 → 7")
}

func TestOneSlowMissServesAllWhoWaitedForThatScript(t *testing.T) {
	const callers = 100
	var asked atomic.Int32
	scripts := &library.Library{Fetch: func(context.Context, string, []byte) ([]byte, bool) {
		asked.Add(1)
		time.Sleep(50 * time.Millisecond)
		return nil, false
	}}
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{}), Scripts: scripts})
	var all sync.WaitGroup
	dialled := make(chan struct{})
	for range callers {
		w := dial(t, addr)
		all.Go(func() {
			<-dialled
			w.play("EVALSHA " + script.HashOf(nil).String() + " 0 → -NOSCRIPT…")
		})
	}
	close(dialled)
	if all.Wait(); asked.Load() > callers/2 {
		t.Errorf("the replicas were asked %d times", asked.Load())
	}
}
