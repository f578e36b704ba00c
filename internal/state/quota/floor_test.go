package quota

import (
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
)

// Only a barrier may raise a floor. If loading a snapshot did, a number that its
// client had given up on would run on some replicas and be refused on others.
func TestASnapshotBetweenBarriersKeepsASessionsFloor(t *testing.T) {
	const now = command.Time(1e18)
	session := command.NewSessionID(now, 1)
	run := func(m *Machine, number, acked uint64) (reply string) {
		incr := command.Op{Kind: command.KindIncrBy, Key: []byte("k"), N: 1}.Append(nil)
		m.Apply([]command.Command{command.AppendNumbered(nil, incr, session, number, acked)}, now, func(_ int, r command.Reply) { reply = r.String() })
		return reply
	}
	config := capacity.Config{Chunks: 1}
	original := NewMachine(config)
	run(original, 1, 0)
	run(original, 3, 2)

	restored := restore(t, config, stateOf(original))
	for _, m := range []*Machine{original, restored} {
		if got := []string{run(m, 2, 0), run(m, 1, 0)}; !slices.Equal(got, []string{"3", "1"}) {
			t.Errorf("a late number and a repeated one got %q", got)
		}
	}
}
