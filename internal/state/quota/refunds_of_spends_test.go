package quota

import (
	"strings"
	"testing"
)

func TestARefundGoesBackToWhatPaid(t *testing.T) {
	for story, want := range map[string]string{
		"spend 60 m=p; spend 50 m=p refund; spend 0 m=p":                "[1 90 ",
		"spend 60 m=p; spend 500 m=p refund; spend 0 m=p":               "[1 100 ",
		"spend 60 m=p; wait; spend 50 m=p refund":                       "[1 100 0 ",
		"set m 50; spend 130 m=p; spend 40 m=p refund; get m":           `"50"`,
		"set k 50; spend 130 m=p k; spend 20 m=p k refund; get k":       `"40"`,
		"set k 50; spend 60 k m=p; spend 20 k m=p refund; get k":        `"10"`,
		"set k 50; spend 60 k m=p; del k; spend 20 k m=p refund; get k": "nil",
		"set k 50; set j 9; spend 60 k m=p j; spend 20 k m=p j refund":  "[1 109 10 ",
		"set k 50; set j 9; spend 55 k j; spend 20 k j refund":          "[1 4 0 ",
	} {
		m, now := NewMachine(worldConfig), epoch
		lines := strings.Split("plan set p 100 0 1000; "+story, "; ")
		for _, line := range lines[:len(lines)-1] {
			if m = twinOf(t, m); line == "wait" {
				now = now.PlusMs(1000)
			} else {
				apply(m, parse(line), now)
			}
		}
		if err := errUnlessReplyBegins(m, lines[len(lines)-1], now, want); err != nil {
			t.Errorf("after %s: %v", story, err)
		}
	}
}
