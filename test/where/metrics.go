//go:build linux

package main

import (
	"maps"
	"math"
	"slices"

	dto "github.com/prometheus/client_model/go"
)

type metrics map[string]*dto.MetricFamily

// rate is how fast a counter grew, over all its labels.
func (o observation) rate(name string) (perSecond float64) {
	for sign, s := range map[float64]state{-1: o.before, +1: o.after} {
		for _, m := range s.metrics["tallyhouse_"+name].GetMetric() {
			perSecond += sign * m.GetCounter().GetValue() / o.seconds()
		}
	}
	return perSecond
}

// waits counts, for each bound in seconds, the waits that were no longer.
type waits map[float64]float64

// waits is what a histogram gained, over all its labels.
func (o observation) waits(name string) waits {
	w := waits{}
	for sign, s := range map[float64]state{-1: o.before, +1: o.after} {
		for _, m := range s.metrics["tallyhouse_"+name].GetMetric() {
			for _, bucket := range m.GetHistogram().GetBucket() {
				w[bucket.GetUpperBound()] += sign * float64(bucket.GetCumulativeCount())
			}
		}
	}
	return w
}

// quantile takes the waits of a bucket to be spread evenly. It is NaN if there are none.
func (w waits) quantile(q float64) (seconds float64) {
	rank := q * w[math.Inf(+1)]
	var from, below float64
	for _, bound := range slices.Sorted(maps.Keys(w)) {
		if w[bound] >= rank {
			return from + (bound-from)*(rank-below)/(w[bound]-below)
		}
		from, below = bound, w[bound]
	}
	return math.NaN()
}
