package admit

import (
	"slices"
	"testing"
	"time"
)

// Four delays between continents are so long.
func TestADistantClusterCarriesItsLoad(t *testing.T) {
	t.Parallel()
	for _, trip := range []time.Duration{240 * ms, 400 * ms, 600 * ms} {
		for _, from := range []time.Duration{0, 2 * second} {
			m := newModel(t)
			m.distance = during(0, from, 2*ms, trip)
			g := m.add(64, &group{rate: steady(capacity / 20)})
			m.run(15 * second)
			if refused, longest := sum(&g.failed, 8*second, 15*second), slices.Max(g.longest[tenth(8*second):]); refused > 0 || longest > 2*trip {
				t.Errorf("with round trips of %v from %v on, %d were still refused, and one waited %v", trip, from, refused, longest)
			}
		}
	}
}
