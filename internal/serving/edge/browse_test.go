package edge

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
	"github.com/tallyhouse/tallyhouse/internal/state/script/library"
)

func TestAnEdgesUsersHaveRoomOfTheirOwnForScripts(t *testing.T) {
	e := start(t, uplink.Config{Replicas: []string{serve(t, submittest.New(submittest.Options{}), always, resp.Config{Scripts: new(library.Library)})}})
	waitUntilUsable(t, e)
	source := []byte("return 1")
	e.SpreadScript(t.Context(), submit.ScriptNews{User: "light", Source: source})
	for i := range 100 {
		e.SpreadScript(t.Context(), submit.ScriptNews{User: "heavy", Source: fmt.Appendf(nil, "return %30000d", i)})
	}
	own := library.Library{Fetch: e.FetchScript}
	if _, ok := own.Find(t.Context(), "light", []byte(script.HashOf(source).String())); !ok {
		t.Error("the script is gone")
	}
}

func TestAFloodOfQuestionsAboutScriptsGetsNoCountRefused(t *testing.T) {
	const flood = 64
	asked, answer := make(chan struct{}, 2*flood), make(chan struct{}) // each miss is asked about twice
	slow := &library.Library{Fetch: func(context.Context, string, []byte) ([]byte, bool) {
		asked <- struct{}{}
		<-answer
		return nil, false
	}}
	e := start(t, uplink.Config{Replicas: []string{serve(t, submittest.New(submittest.Options{}), always, resp.Config{Scripts: slow})}})
	own := &library.Library{Fetch: e.FetchScript}
	waitUntilUsable(t, e)
	var flooding sync.WaitGroup
	defer flooding.Wait()
	defer close(answer)
	for range flood {
		flooding.Go(func() { own.Find(t.Context(), "reader", []byte(strings.Repeat("0", 40))) })
	}
	<-asked
	time.Sleep(100 * time.Millisecond) // for the others to arrive, if they may
	if _, err := e.Uplink.Keys(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestBrowsingWaitsForAReplicaAsLongAsACommandWould(t *testing.T) {
	var ready atomic.Bool
	ready.Store(true)
	e := start(t, uplink.Config{Replicas: []string{serve(t, submittest.New(submittest.Options{}), ready.Load, resp.Config{})}})
	uplink.Await(t.Context(), e.Uplink.Ready) // or it would wait for the map of groups instead
	ready.Store(false)
	uplink.Await(t.Context(), func() bool { return !e.Uplink.Ready() })
	began := time.Now()
	if _, err := e.Uplink.Keys(t.Context()); err == nil || time.Since(began) < timeouts.DefaultDeadline {
		t.Errorf("with no replica ready, it returned %v after %v", err, time.Since(began))
	}
	began = time.Now()
	time.AfterFunc(100*time.Millisecond, func() { ready.Store(true) })
	if _, err := e.Uplink.Keys(t.Context()); err != nil && time.Since(began) < timeouts.DefaultDeadline {
		t.Errorf("a short stall gave %v", err)
	}
}
