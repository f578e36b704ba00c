package resp

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// vast is a store whose listings go on until it is told to end them, unless they have a prefix.
type vast struct {
	*submittest.Backend
	begin func()
	ends  atomic.Bool
}

func (v *vast) Scan(context.Context, uint64, int) (uint64, [][]byte, error) {
	v.begin()
	if time.Sleep(time.Millisecond); v.ends.Load() {
		return 0, nil, nil
	}
	return 7, nil, nil
}

func (v *vast) List(ctx context.Context, l command.Listing) (uint64, [][]byte, error) {
	if len(l.Prefix) > 0 {
		return 0, nil, nil
	}
	return v.Scan(ctx, 0, 0)
}

func TestALongFlushOrRankingLeavesOthersTheirListings(t *testing.T) {
	for long, short := range map[string]string{"FLUSHDB": "DBSIZE → 0", `TH.TOP "" 1`: "TH.TOP shop: 1 → []"} {
		begun := make(chan struct{})
		store := &vast{Backend: submittest.New(submittest.Options{}), begin: sync.OnceFunc(func() { close(begun) })}
		_, addr := start(t, Config{Backend: store, Browser: store, Users: authtest.Users(t)})
		first, second := dial(t, addr), dial(t, addr)
		first.play("AUTH admin the-long-secret-of-admin → OK")
		second.play("AUTH reader the-long-secret-of-reader → OK")
		defer store.ends.Store(true)
		first.send(long)
		<-begun
		second.play(short)
	}
}

func TestAShutdownAnswersALongFlushOrRanking(t *testing.T) {
	for long, want := range map[string]string{"FLUSHDB": "-UNKNOWN some keys…", `TH.TOP "" 1`: "-TRYAGAIN…"} {
		begun := make(chan struct{})
		store := &vast{Backend: submittest.New(submittest.Options{}), begin: sync.OnceFunc(func() { close(begun) })}
		defer store.ends.Store(true)
		s, addr := start(t, Config{Backend: store, Browser: store})
		w := dial(t, addr)
		w.send(long)
		<-begun
		s.submitsNoMore.Store(true)
		w.expect(want)
	}
}
