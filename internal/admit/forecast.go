package admit

import "time"

// tally is what happened in one window. Bulk loaders count only among the answers.
type tally struct {
	began time.Duration
	// asked includes the refused, and patience is a sum over all of them.
	asked    int
	patience time.Duration
	// offered is those whose callers may be in a hurry, and age a sum over them.
	offered, refused int
	age              time.Duration
	loaded           bool // a bulk loader is waiting
	answered         int
	// trips is the sum of timed round trips.
	trips time.Duration
	timed int
	// limited says that commands waited for credit.
	limited bool
}

func mean(sum time.Duration, count int) time.Duration { return sum / time.Duration(max(count, 1)) }

// forecast decides whether the process is overloaded.
type forecast struct {
	overloaded bool

	// While a queue stands: since when, the most that it held and the oldest that
	// came out of a socket, and in how many windows either grew. Callers that wait
	// for their answers make a queue that stands, but cannot make it grow.
	standing   bool
	since      time.Duration
	most       int
	oldest     time.Duration
	grew, grim int // grim counts the latest windows with a forecast past the deadline
	lastAge    time.Duration
	// offered counts what has been read from began on.
	offered int
	began   time.Duration

	// While overloaded: the counts of the spell that began at since.
	refused, answered int
}

// observe takes a window that ends now, with backlog commands unanswered.
func (f *forecast) observe(now time.Duration, w *tally, backlog int, c *credit, deadline time.Duration) {
	length, age := now-w.began, mean(w.age, w.offered)
	// Sockets that fall behind hide part of what is offered, and show it as age.
	hidden := min(max(float64(age-f.lastAge)/float64(length), 0), 0.8)
	offered := float64(w.offered) / length.Seconds() / (1 - hidden)
	f.lastAge = age
	// Against the best recent rate, neither a stall nor a slow spell is a trend.
	rate := c.best()
	wait := age + seconds(float64(backlog)/rate)

	switch {
	case f.overloaded:
		f.awaitEnd(now, w)
	case wait < 2*c.calm+shortTrip:
		*f = forecast{lastAge: age}
	default:
		if !f.standing {
			f.standing, f.since, f.began = true, now, w.began
		}
		// Full pipelines are read in clumps, so one window says little. But all
		// that has been read arrived before the age of the latest.
		f.offered += w.offered
		if span := now - f.began - age; f.oldest > longTrip && span > trendWindows*window {
			offered = max(offered, float64(f.offered)/span.Seconds())
		}
		if backlog > f.most+f.most/8 || age > f.oldest+f.oldest/8+habitPeriod || w.refused > 0 {
			f.grew, f.most, f.oldest = f.grew+1, max(f.most, backlog), max(f.oldest, age)
		}
		expected := wait + seconds((offered/rate-1)*horizon.Seconds())
		if wait > 2*c.calm+longTrip {
			// The best rate may flatter the cluster. A queue that should have
			// drained, and has not, is believed more with every window.
			expected += (now - f.since) / 3
		}
		// While only the credit holds commands back, it is still finding its level.
		if expected < deadline || w.limited && c.prompt() {
			f.grim = 0
		} else if offered*length.Seconds() > float64(w.answered) || wait > deadline {
			f.grim++ // the best rate lags, so a window that kept up proves nothing
		}
		if min(f.grew, f.grim) >= trendWindows {
			*f = forecast{overloaded: true, standing: true, since: now}
		}
	}
}

// awaitEnd ends overload after a spell with few refusals. Under the short
// deadline every hiccup makes some, so waiting for none could take for ever.
func (f *forecast) awaitEnd(now time.Duration, w *tally) {
	f.refused, f.answered = f.refused+w.refused, f.answered+w.answered
	if now-f.since >= spell {
		still := f.refused > f.answered/16
		*f = forecast{overloaded: still, standing: still, since: now}
	}
}

func seconds(s float64) time.Duration { return time.Duration(min(s, 1e6) * float64(time.Second)) }
