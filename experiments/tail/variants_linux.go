package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// describeVariants compares the settings that knobs.patch takes in turn, for three seconds each. It leaves out the start of each turn.
func (r *run) describeVariants() (text string) {
	const turn, settling = int64(3 * time.Second), int64(900 * time.Millisecond)
	variants := strings.Fields(os.Getenv("VARIANTS"))
	for i, name := range variants {
		var slowest []time.Duration
		var late int64
		span, waited, pinned := map[string]time.Duration{}, map[string]time.Duration{}, map[string]time.Duration{}
		for _, t := range r.tracks {
			for _, record := range t.records {
				if record.End/turn%int64(len(variants)) != int64(i) || record.End%turn < settling {
					continue
				}
				span[t.role] += record.Span
				waited[t.role] += record.Waited
				late += record.Late
				if record.Pinned {
					pinned[t.role] += record.Span
				}
				if record.Slowest > 0 {
					slowest = append(slowest, record.Slowest)
				}
			}
		}
		if len(slowest) == 0 {
			continue
		}
		slices.Sort(slowest)
		ms := func(part float64) float64 { return slowest[int(part*float64(len(slowest)))].Seconds() * 1000 }
		text += fmt.Sprintf("%s: %.1f %.1f %.1f %.1f late %d U/E %.2f", name, ms(0.5), ms(0.9), ms(0.99), ms(0.999), late, float64(span["U"])/float64(span["E"]))
		for _, role := range []string{"L", "X", "S", "E", "G"} {
			text += fmt.Sprintf(" %s%.1f/%d", role, 100*float64(waited[role])/float64(span[role]), 100*pinned[role]/span[role])
		}
		text += "\n"
	}
	return text
}
