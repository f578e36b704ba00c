package admit

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
)

// None of them gives up or retries, but each sends just what some gateway does that must be refused.
func TestLoadersThatPaceThemselvesAreNotRefused(t *testing.T) {
	t.Parallel()
	for name, load := range map[string]func(*model) *group{
		"one in a stall of two seconds": func(m *model) *group {
			m.speed = during(second, 3*second, 0.0, 1)
			return m.add(1, &group{rate: steady(0.6 * capacity)})
		},
		"one in a storm of its own user": func(m *model) *group {
			m.add(64, &group{rate: during(second, 3*second, 3.0*capacity, 0), giveUp: 250 * ms})
			return m.add(1, &group{rate: steady(0.6 * capacity)})
		},
		"four that outrun the cluster together": func(m *model) *group {
			return m.add(4, &group{rate: during(0, 3*second, 2.0*capacity, 0)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "A loader that sends at its own pace can be refused.", `^[1-6]?\d{1,4} of \d+ commands were refused`, func() error {
				m := newModel(t)
				loaders := load(m)
				if m.run(4 * second); loaders.refusals > 0 {
					return fmt.Errorf("%d of %d commands were refused", loaders.refusals, sum(&loaders.asked, 0, m.now))
				}
				return nil
			})
		})
	}
}
