package workload

import (
	"cmp"
	"fmt"
	"slices"
)

// Condition is a set of things going on in the cluster. None is the baseline.
type Condition uint8

// The things that can be going on.
const (
	Checkpointing Condition = 1 << iota
	CatchingUp
	ReplicaDown
)

func (s *State) condition() (c Condition) {
	if s.CheckpointActive {
		c = Checkpointing
	}
	switch s.Role {
	case "":
		c |= ReplicaDown
	case "catching_up":
		c |= CatchingUp
	}
	return c
}

// eachPair visits each sample with the next of the same replica, in time order.
func (r *Result) eachPair(visit func(earlier, later *Sample)) {
	samples := slices.Clone(r.Samples)
	slices.SortStableFunc(samples, func(a, b Sample) int { return cmp.Compare(a.UnixMs, b.UnixMs) })
	previous := map[string]*Sample{}
	for i := range samples {
		s := &samples[i]
		visit(cmp.Or(previous[s.Replica], s), s)
		previous[s.Replica] = s
	}
}

// conditions gives each step of the timeline whatever was seen during it.
func (r *Result) conditions() []Condition {
	out := make([]Condition, len(r.Traffic.Timeline))
	stepOf := func(unixMs int64) int { return int((unixMs*1e6 - r.Traffic.Start + stepNanos) / stepNanos) }
	r.eachPair(func(earlier, later *Sample) {
		for i := max(stepOf(earlier.UnixMs)-1, 0); i < min(stepOf(later.UnixMs), len(out)); i++ {
			out[i] |= earlier.condition()
		}
	})
	return out
}

// Cluster is what the replicas said about themselves during a run.
type Cluster struct {
	// FastShare is the part of the commands that was learned by the fast path.
	FastShare float64 `json:"fast_share"`
	// Checkpoints counts those that became durable somewhere during the run.
	Checkpoints   int   `json:"checkpoints"`
	PeakDiskBytes int64 `json:"peak_disk_bytes"`
	// Compared counts the checkpoints whose digest several replicas gave.
	Compared int      `json:"digests_compared"`
	Diverged []string `json:"diverged,omitempty"`
}

// checkpoint names one in a store. Each group numbers its own.
type checkpoint struct {
	slots  string
	number int64
}

func (r *Result) cluster() *Cluster {
	if len(r.Samples) == 0 {
		return nil
	}
	c := &Cluster{}
	var fast, classic int64
	first, compared, fresh := map[checkpoint]*Sample{}, map[checkpoint]bool{}, map[checkpoint]bool{}
	r.eachPair(func(earlier, s *Sample) {
		// A restart, or no answer, sets the counts back.
		if earlier.Role != "" && s.Fast >= earlier.Fast && s.Classic >= earlier.Classic {
			fast, classic = fast+s.Fast-earlier.Fast, classic+s.Classic-earlier.Classic
		}
		c.PeakDiskBytes = max(c.PeakDiskBytes, s.DiskBytes)
		if s.CheckpointID == 0 || s != earlier && s.State == earlier.State {
			return
		}
		id := checkpoint{s.Slots, s.CheckpointID}
		other := first[id]
		if other == nil {
			if first[id] = s; s != earlier {
				fresh[id] = true
			}
		} else if other.Replica != s.Replica {
			if compared[id] = true; other.CheckpointDigest != s.CheckpointDigest {
				c.Diverged = append(c.Diverged, fmt.Sprintf("checkpoint %d is %s on %s but %s on %s",
					s.CheckpointID, other.CheckpointDigest, other.Replica, s.CheckpointDigest, s.Replica))
			}
		}
	})
	c.FastShare, c.Checkpoints, c.Compared = ratio(fast, fast+classic), len(fresh), len(compared)
	return c
}

// marks adds the workload's faults, and changes of coordinator, to those given.
func (r *Result) marks() []Mark {
	marks := slices.Clone(r.Marks)
	for _, f := range r.Spec.Faults {
		marks = append(marks, Mark{r.Traffic.Start/1e6 + int64(f.AtS*1000), f.What})
	}
	r.eachPair(func(earlier, s *Sample) {
		if s.Coordinator && !earlier.Coordinator {
			marks = append(marks, Mark{s.UnixMs, "new coordinator"})
		}
	})
	slices.SortStableFunc(marks, func(a, b Mark) int { return cmp.Compare(a.UnixMs, b.UnixMs) })
	return marks
}
