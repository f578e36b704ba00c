package status

import (
	"strings"
	"testing"
)

func TestAViewNeverMixesTwoClusters(t *testing.T) {
	for clusters, want := range map[string]string{"aab": Degraded, "baa": Degraded, "abc": Unavailable, "aaa": Healthy} {
		var answers []Answer
		for id, name := range clusters {
			report := voter(id, 900)
			report.Cluster = string(name)
			answers = append(answers, Answer{Report: report})
		}
		view := Combine(answers)
		if odd := strings.Index(clusters, "b"); view.Health != want || odd >= 0 && !strings.Contains(view.Replicas[odd].Error, "but in b") {
			t.Errorf("%s is %s: %+v", clusters, view.Health, view.Replicas)
		}
	}
}
