package catchup

import "time"

const (
	// meterSpan is how far back a Meter looks. It is long beside a bundle or a pause
	// for the disk, and short enough to follow a link or a load that changes.
	meterSpan = 15 * time.Second
	// meterLeast is how long it must have looked before it says anything.
	meterLeast = 2 * time.Second
	meterStep  = 250 * time.Millisecond
)

// Meter estimates when a gap will have closed, from how much it has lately shrunk.
// The gap may also grow, as the cluster goes on. The zero Meter is ready for use.
type Meter struct {
	unit    string
	samples []gapSample
}

type gapSample struct {
	at  time.Duration
	gap float64
}

// Estimate is what a Meter says. It is zero until it knows.
type Estimate struct {
	Left time.Duration
	// NotGaining means that the gap is not closing, or by too little to tell from noise.
	NotGaining bool
}

// Note takes in the gap. In another unit than the last, the Meter starts again.
func (m *Meter) Note(now time.Duration, unit string, gap float64) {
	if unit != m.unit {
		*m = Meter{unit: unit}
	}
	if last := len(m.samples) - 1; last < 0 || now-m.samples[last].at >= meterStep {
		m.samples = append(m.samples, gapSample{now, gap})
	}
	for now-m.samples[0].at > meterSpan {
		m.samples = m.samples[1:]
	}
}

// Estimate fits a line to the samples, since the gap closes in steps and grows between them.
func (m *Meter) Estimate() Estimate {
	count := float64(len(m.samples))
	if count < float64(meterLeast/meterStep) {
		return Estimate{}
	}
	last := m.samples[len(m.samples)-1]
	var time1, gap1, time2, gap2, both float64 // the means of each, of their squares, and of their product
	for _, s := range m.samples {
		t, g := (s.at - last.at).Seconds(), s.gap-last.gap
		time1, gap1, time2, gap2, both = time1+t/count, gap1+g/count, time2+t*t/count, gap2+g*g/count, both+t*g/count
	}
	covariance, timeVariance, gapVariance := both-time1*gap1, time2-time1*time1, gap2-gap1*gap1
	// A line that explains less than half of what the gap did is no trend.
	if covariance >= 0 || covariance*covariance < timeVariance*gapVariance/2 {
		return Estimate{NotGaining: last.gap > 0}
	}
	perSecond := -covariance / timeVariance
	gapNow := max(last.gap+gap1+perSecond*time1, last.gap/2)
	return Estimate{Left: time.Duration(min(gapNow/perSecond, longestEstimate.Seconds()) * float64(time.Second))}
}

// longestEstimate only keeps a Duration from overflowing.
const longestEstimate = 365 * 24 * time.Hour
