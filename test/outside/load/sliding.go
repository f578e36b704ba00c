package load

import (
	"fmt"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// slidingWindow asks two processes in turn for a few periods, and holds the verdicts against a log of all that it asked.
func slidingWindow(at attempt) {
	const limit = 5
	period, tolerance := 800*time.Millisecond, at.Tolerance
	if !at.Timed {
		period = 10 * 365 * 24 * time.Hour
	}
	type ask struct {
		sent, answered   time.Time
		granted, refused bool
	}
	var log []ask
	for len(log) < 40 {
		sent := time.Now()
		reply := Pick(at.a, at.b).Do("TH.SLIDE", at.key, "1", fmt.Sprint(limit), fmt.Sprint(period.Milliseconds()))
		if !talk.Answered(reply) || strings.HasPrefix(reply, "-") {
			return
		}
		last := ask{sent, time.Now(), strings.HasPrefix(reply, "[ 1"), strings.HasPrefix(reply, "[ 0")}
		surely, perhaps := 0, 0
		for _, earlier := range log {
			if earlier.granted && last.answered.Sub(earlier.sent) < period-tolerance {
				surely++
			}
			if earlier.granted && last.sent.Sub(earlier.answered) < period+period/16+tolerance {
				perhaps++
			}
		}
		at.ledger.Of(160).Expect(last.granted && surely < limit || last.refused && perhaps >= limit,
			"the sliding window %s of %d answered %s, with %d to %d grants in its period", at.key, limit, reply, surely, perhaps)
		log = append(log, last)
		time.Sleep(Pick(0, 10*time.Millisecond, 150*time.Millisecond))
	}
}
