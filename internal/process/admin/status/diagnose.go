package status

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/latency"
)

const (
	// JudgedSeconds is how far back a Diagnosis looks. Trouble must show in lastingSeconds
	// of those, so that one pause, election or slow answer counts for nothing.
	JudgedSeconds, lastingSeconds = 5, 3
	// lateAnswer is the time within which a gateway is promised its answer.
	lateAnswer = 20 * time.Millisecond
	// slowWait is a quarter of that, since an answer may need two syncs and two round trips in a row.
	slowWait = lateAnswer / 4
)

// Part is something of a replica's that answers wait for.
type Part string

// The values of Cause.Part.
const (
	Disk  Part = "disk"
	Link  Part = "link"
	Cores Part = "cores"
	// LinkOrCores is for a replica that peers are slow to reach, and that does not report its own waits.
	LinkOrCores Part = "link_or_cores"
)

// Cause is a part that has been slow.
type Cause struct {
	Replica int  `json:"replica"`
	Part    Part `json:"part"`
	// Peers are the other ends of a slow Link.
	Peers []int `json:"peers,omitempty"`
	// Waits are the syncs, the round trips or the waits for a core.
	Waits latency.Histogram `json:"waits"`
}

// Diagnosis says whether answers have been late in the last JudgedSeconds, and which parts have been slow.
// Either can be so without the other: a cluster answers without its slowest replica, and overload has no slow part.
type Diagnosis struct {
	Late bool `json:"late"`
	// LateShare is the share of the answers that were late.
	LateShare float64 `json:"late_share"`
	Causes    []Cause `json:"causes,omitempty"`
}

// Diagnose takes the reports by their replicas' ids, with nil for any that is missing.
func Diagnose(reports []*Report) Diagnosis {
	seconds := answers(reports)
	all := seconds.sum().Counts
	d := Diagnosis{
		Late:      seconds.lasts(manyAreLate),
		LateShare: float64(all.Over(lateAnswer)) / float64(max(all.Total(), 1)),
	}
	// A link is put down to the end that has more slow links, or to both. Of an end that
	// does not report its own we may know only one, so just over half are taken to be slow.
	links := slowLinks(reports)
	suspicion := func(id int) int {
		if len(reports[id].cores()) == 0 {
			return max(2*len(links[id]), len(reports))
		}
		return 2 * len(links[id])
	}
	for id, r := range reports {
		if syncs := r.syncs(); syncs.lasts(holdsUp) && !syncs.explainedBy(r.cores()) {
			d.Causes = append(d.Causes, Cause{id, Disk, nil, syncs.sum()})
		}
		link := Cause{Replica: id, Part: Link}
		if len(r.cores()) == 0 {
			link.Part = LinkOrCores
		}
		for peer, trips := range links[id] {
			if suspicion(id) >= suspicion(peer) {
				link.Peers = append(link.Peers, peer)
				link.Waits.Add(trips.sum())
			}
		}
		if slices.Sort(link.Peers); len(link.Peers) > 0 {
			d.Causes = append(d.Causes, link)
		}
		if r.cores().lasts(holdsUp) {
			d.Causes = append(d.Causes, Cause{id, Cores, nil, r.cores().sum()})
		}
	}
	return d
}

// slowLinks returns, for each replica, the round trips to each peer that it is slow to reach. Either end's word will do.
func slowLinks(reports []*Report) []map[int]series {
	links := make([]map[int]series, len(reports))
	for id, r := range reports {
		links[id] = map[int]series{}
		for peer, other := range reports {
			for _, trips := range []series{other.roundTrips(id), r.roundTrips(peer)} {
				if trips.lasts(slowOnAverage) && !trips.explainedBy(r.cores(), other.cores()) {
					links[id][peer] = trips
				}
			}
		}
	}
	return links
}

// manyAreLate judges a second's answers.
func manyAreLate(h latency.Histogram) bool { return 100*h.Counts.Over(lateAnswer) > h.Counts.Total() }

// holdsUp judges a second's waits for something that serves one at a time. A long one is
// counted only once, though all work queues behind it, so one may be enough.
func holdsUp(h latency.Histogram) bool {
	return 10*h.Counts.Over(slowWait) > h.Counts.Total() || h.Counts.Over(lateAnswer) > 0
}

// slowOnAverage judges a second's round trips. Those begin at a steady pace, so a pause holds up many.
func slowOnAverage(h latency.Histogram) bool { return h.Mean() > slowWait }

// explainedBy reports that a lack of cores could be all that is wrong. A thread that is kept
// waiting is also late to see that a sync has ended, or that a frame has come.
func (s series) explainedBy(cores ...series) bool {
	var explained time.Duration
	for _, waits := range cores {
		if all := waits.sum(); waits.lasts(holdsUp) {
			explained += slowWait + max(2*all.Mean(), all.Counts.Passed()/2)
		}
	}
	return s.sum().Mean() < explained
}

func (s series) lasts(bad func(second latency.Histogram) bool) bool {
	seconds := 0
	for _, second := range s {
		if bad(second) {
			seconds++
		}
	}
	return seconds >= lastingSeconds
}
