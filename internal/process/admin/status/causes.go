package status

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// note describes the cause, for a line about its replica.
func (c Cause) note() string {
	var text string
	switch c.Part {
	case Disk:
		text = "its disk is slow: a sync takes"
	case Link:
		text = fmt.Sprintf("its link to %s is slow: a round trip takes", nameReplicas(c.Peers))
	case LinkOrCores:
		text = fmt.Sprintf("its link or its cores are slow: a round trip from %s takes", nameReplicas(c.Peers))
	case Cores:
		text = "it is short of cores: work waits"
	}
	mean := c.Waits.Mean()
	text += fmt.Sprintf(" %.1f ms on average", float64(mean)/float64(time.Millisecond))
	if longest := c.Waits.Counts.Passed(); longest > 2*mean {
		text += fmt.Sprintf(", and at times over %d ms", longest.Milliseconds())
	}
	return text
}

// lateness continues a summary, if answers are late.
func (d Diagnosis) lateness() string {
	if !d.Late {
		return ""
	}
	text := fmt.Sprintf("; %g%% of answers take over %d ms", math.Ceil(1000*d.LateShare)/10, lateAnswer.Milliseconds())
	if len(d.Causes) == 0 {
		return text + ", though no replica reports a slow disk, link or cores"
	}
	for _, part := range []struct {
		Part
		words string
	}{{Disk, "a slow disk"}, {Link, "a slow link"}, {Cores, "too few cores"}, {LinkOrCores, "a slow link or too few cores"}} {
		var ids []int
		for _, c := range d.Causes {
			if c.Part == part.Part {
				ids = append(ids, c.Replica)
			}
		}
		if len(ids) > 0 {
			text += fmt.Sprintf("; %s on %s", part.words, nameReplicas(ids))
		}
	}
	return text
}

func nameReplicas(ids []int) string {
	last := len(ids) - 1
	if last == 0 {
		return fmt.Sprint("replica ", ids[0])
	}
	others := strings.ReplaceAll(strings.Trim(fmt.Sprint(ids[:last]), "[]"), " ", ", ")
	return fmt.Sprintf("replicas %s and %d", others, ids[last])
}

// diagnose adds a note to each member that has a slow part.
func diagnose(members []Member) Diagnosis {
	reports := make([]*Report, len(members))
	for id, m := range members {
		reports[id] = m.Report
	}
	d := Diagnose(reports)
	for _, c := range d.Causes {
		members[c.Replica].Notes = append(members[c.Replica].Notes, c.note())
	}
	return d
}
