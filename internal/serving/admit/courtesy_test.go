package admit

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
)

// What is in flight cannot be overtaken, and a busy host can slow it at any moment.
func besideALoader(t *testing.T, user string) error {
	m := newModel(t)
	m.speed = func(now time.Duration) float64 { return during(0, 50*ms, 0.2, 1)(now % (250 * ms)) }
	lone, loader := m.add(8, &group{user: user, rate: steady(200)}), m.add(4, &group{user: "loader", depth: 1000})
	if m.run(4 * second); loader.refusals > 0 {
		t.Errorf("%d of the loader's commands were refused", loader.refusals)
	}
	if late := sum(&lone.missed, second, 3*second); late > 0 {
		return fmt.Errorf("%d of %d requests took over 20 ms", late, sum(&lone.asked, second, 3*second))
	}
	return nil
}

func TestDeepPipelinesMakeNobodyElseLate(t *testing.T) {
	t.Parallel()
	if err := besideALoader(t, "lone"); err != nil {
		t.Error(err)
	}
	knownbug.Expect(t, "On a busy host, a bulk load makes way only for other users of its own edge.", `^\d\d? of \d+ requests`, func() error { return besideALoader(t, "loader") })
}

// The other user's requests are old when they come, so nothing that the loader does can help.
func TestASlowUserCostsLoadersOnlyPartOfTheirRateAndOnlyMeanwhile(t *testing.T) {
	t.Parallel()
	m := newModel(t)
	loader := m.add(4, &group{user: "loader", depth: 1000})
	for m.run(second); m.now < 3*second; m.run(m.now + intervalLength) {
		m.courtesy.timed(m.now, &Source{user: new(user)}, 0)
	}
	m.run(19 * second)
	free, held, after := sum(&loader.good, 0, second), sum(&loader.good, 2*second, 3*second), sum(&loader.good, 18*second, 19*second)
	if held < free/4 || held > free/2 || after < free*95/100 || loader.refusals > 0 {
		t.Errorf("it loaded %d a second, then %d, and then %d, with %d refusals", free, held, after, loader.refusals)
	}
}

func TestALoaderThatBeginsInAStallDoesNotCrawlAfterIt(t *testing.T) {
	t.Parallel()
	for _, speed := range []float64{0, 0.002, 0.05} {
		m := newModel(t)
		m.speed = during(0, second, speed, 1)
		loader := m.add(1, &group{user: "loader", depth: 1000})
		for ; m.now < 15*second; m.run(m.now + intervalLength) {
			m.courtesy.timed(m.now+second, &Source{user: new(user)}, 0)
		}
		free := m.config.StartingCredit * int(second/intervalLength)
		if rate := sum(&loader.good, 14*second, 15*second); rate < free/4 || rate > capacity/2 {
			t.Errorf("after a second at %v of its speed, a cluster that can take %d a second loaded %d", speed, capacity, rate)
		}
	}
}
