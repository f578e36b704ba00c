package beacon

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/command"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/quota"
)

// Every clock is an hour behind, and is then set right. Until the restarts, that looks like a wrong jump.
func TestAKeyFromWhileARightJumpIsHeldLivesItsTime(t *testing.T) {
	const h = time.Hour
	net, m := newBeaconNet(t), quota.NewMachine(quota.Config{Chunks: 1})
	apply := func(op command.Op) (reply string) {
		op.Key = []byte("k")
		m.Apply([]command.Command{op.Append(nil)}, net.nodes[0].Stamp(0), func(_ int, r command.Reply) { reply = r.String() })
		return reply
	}
	isThere := func() bool { return apply(command.Op{Kind: command.KindGet}) == `"1"` }
	net.settle(-h, -h, -h)
	net.settle(0, 0, 0)
	apply(command.Op{Kind: command.KindSet, N: 1, TTLMs: (h / 2).Milliseconds()})
	madeAt := net.clocks[0].now
	if net.settle(0, 0, 0); !isThere() {
		t.Fatal("the key is gone while the jump is held")
	}
	knownbug.Expect(t, "When clocks that were behind are set right, the next restarts end keys early.", func() error {
		net.accept()
		if net.settle(0, 0, 0); !isThere() {
			return fmt.Errorf("a key of half an hour is gone after %v", net.clocks[0].now-madeAt)
		}
		return nil
	})
}
