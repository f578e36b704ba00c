package admin

import "github.com/prometheus/client_golang/prometheus"

// Collector reads its figures when Prometheus asks. The hot paths keep plain
// counters of their own, and pay nothing more for being observed.
type Collector func(Scrape)

// Describe declares nothing in advance, which the registry allows.
func (Collector) Describe(chan<- *prometheus.Desc) {}

// Collect calls the function.
func (c Collector) Collect(out chan<- prometheus.Metric) { c(out) }

// Scrape takes the figures of one scrape. Names get the prefix tallyhouse_,
// and labels are given as name, value, name, value.
type Scrape chan<- prometheus.Metric

// Counter adds a count that only rises.
func (m Scrape) Counter(name, help string, value uint64, labels ...string) {
	m <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.CounterValue, float64(value))
}

// Seconds adds a total of time.
func (m Scrape) Seconds(name, help string, micros uint64) {
	m <- prometheus.MustNewConstMetric(describe(name, help, nil), prometheus.CounterValue, float64(micros)/1e6)
}

// Gauge adds a level.
func (m Scrape) Gauge(name, help string, value float64, labels ...string) {
	m <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.GaugeValue, value)
}

// Flag adds a gauge that is 0 or 1.
func (m Scrape) Flag(name, help string, set bool, labels ...string) {
	value := 0.0
	if set {
		value = 1
	}
	m.Gauge(name, help, value, labels...)
}

// Durations adds a histogram. counts has a last entry for what passed every bound.
func (m Scrape) Durations(name, help string, boundsMicros []int64, counts []uint64, sumMicros uint64, labels ...string) {
	var total uint64
	cumulative := make(map[float64]uint64, len(boundsMicros))
	for i, count := range counts {
		if total += count; i < len(boundsMicros) {
			cumulative[float64(boundsMicros[i])/1e6] = total
		}
	}
	m <- prometheus.MustNewConstHistogram(describe(name, help, labels), total, float64(sumMicros)/1e6, cumulative)
}

func describe(name, help string, pairs []string) *prometheus.Desc {
	labels := prometheus.Labels{}
	for i := 0; i < len(pairs); i += 2 {
		labels[pairs[i]] = pairs[i+1]
	}
	return prometheus.NewDesc("tallyhouse_"+name, help, nil, labels)
}
