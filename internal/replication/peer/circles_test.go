package peer

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// pausingLog calls pause whenever a dialler is about to start.
type pausingLog struct {
	slog.Handler
	pause func()
}

func (l pausingLog) WithAttrs([]slog.Attr) slog.Handler {
	l.pause()
	return l.Handler
}

func TestANoticeMayComeWhileTheTransportIsStarting(t *testing.T) {
	t.Parallel()
	moved := startHost(t, Config{})
	moved.SetLinks(roster.Links{}, []byte("later voters"))
	notified, diallers := make(chan struct{}), 0
	notify := sync.OnceFunc(func() { close(notified) })
	listener, _ := listen()
	must(Start(Config{
		ID: 1, Addrs: moved.config.Addrs, Listener: listener, Deliver: func(int, []byte) {},
		Notified: func(lineage.Name, []byte, bool) { notify() },
		Log: slog.New(pausingLog{slog.DiscardHandler, func() {
			if diallers++; diallers == 2 {
				select {
				case <-notified:
				case <-time.After(timeout):
					t.Error("the first call brought no notice")
				}
			}
		}}),
	})).Close()
}
