package propose

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// clockHost is a Host with no state, whose time a test sets.
type clockHost struct {
	Host
	now time.Duration
}

func (h *clockHost) TurnTime() time.Duration { return h.now }

func (h *clockHost) Fetching() bool { return false }

func TestAReplicaThatCatchesUpKeepsALoaderWaiting(t *testing.T) {
	t.Parallel()
	host := new(clockHost)
	config := Config{Host: host, Bounds: &bounds.Bounds{QueueBytes: 1 << 20}, Timeout: time.Second, Handover: new(Handover)}
	c, add := newClients(config, nil), submit.Pack(nil).Append(0, command.Op{Kind: command.KindAdd, Key: []byte("k"), N: 1}.Append(nil))
	var loader, gateway admit.Source
	c.queue.Submit(host.now, &loader, add, submit.Terms{Patient: true})
	c.queue.Submit(host.now, &gateway, add, submit.Terms{})
	refused := func(after time.Duration) map[*admit.Source]bool {
		host.now += after
		c.tend(health.Behind, true)
		answered := map[*admit.Source]bool{}
		c.queue.Deliver(func(s *admit.Source, _ submit.Pack) { answered[s] = true })
		return answered
	}
	if got := refused(time.Millisecond); got[&loader] || !got[&gateway] {
		t.Errorf("the loader was refused: %v; the gateway: %v", got[&loader], got[&gateway])
	}
	if !refused(2 * c.queue.Outage())[&loader] {
		t.Error("the loader waits for ever")
	}
}
