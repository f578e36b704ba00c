package check

import (
	"fmt"
	"strings"
	"testing"
)

func TestWrongRepliesOfASlidingWindowAreCaught(t *testing.T) {
	slide := func(ms int64, n int, reply [4]int) Op {
		at := (1_800_000_000_010 + ms) * 1e6
		return Op{Conn: 1, Call: at, Return: at, Args: strings.Fields(fmt.Sprint("TH.SLIDE k ", n, " 10 1600")),
			Reply: fmt.Sprintf("*4\r\n:%d\r\n:%d\r\n:%d\r\n:%d\r\n", reply[0], reply[1], reply[2], reply[3])}
	}
	for name, last := range map[string]Op{
		"right":                    slide(1600, 1, [4]int{0, 0, 90, 890}),
		"granted as by a new turn": slide(1600, 1, [4]int{1, 5, 0, 1690}),
		"refused for too long":     slide(1700, 1, [4]int{0, 0, 790, 790}),
		"both grants forgotten":    slide(1700, 1, [4]int{1, 9, 0, 1690}),
		"an early retry":           slide(1600, 1, [4]int{0, 0, 50, 890}),
		"a late retry":             slide(1600, 1, [4]int{0, 0, 890, 890}),
		"an early reset":           slide(1600, 1, [4]int{0, 0, 90, 90}),
	} {
		ops := []Op{slide(0, 6, [4]int{1, 4, 0, 1690}), slide(800, 4, [4]int{1, 0, 0, 1690}), last}
		report := Recording(ops, Options{})
		if err := report.Err(); (err == nil) != (name == "right") {
			t.Errorf("%s: the verdict is %v", name, err)
		}
	}
}
