package admit

import (
	"fmt"
	"testing"
	"time"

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
			knownbug.Expect(t, "A loader that sends at its own pace can be refused.", func() error {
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

// What is in flight cannot be overtaken, and a busy host can slow it at any moment.
func TestDeepPipelinesMakeNobodyElseLate(t *testing.T) {
	t.Parallel()
	latePercent := func(pipelines int) int {
		m := newModel(t)
		m.speed = func(now time.Duration) float64 { return during(0, 50*ms, 0.2, 1)(now % (250 * ms)) }
		lone := m.add(8, &group{user: "lone", rate: steady(200)})
		m.add(pipelines, &group{user: "loader", depth: 1000})
		m.run(4 * second)
		return 100 * sum(&lone.missed, second, 3*second) / sum(&lone.asked, second, 3*second)
	}
	if late := latePercent(0); late > 0 {
		t.Fatalf("alone, %d%% take over 20 ms", late)
	}
	knownbug.Expect(t, "On a busy host, deep pipelines make another user's commands late.", func() error {
		if late := latePercent(4); late > 1 {
			return fmt.Errorf("%d%% take over 20 ms", late)
		}
		return nil
	})
}
