package check

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
)

func TestAWrongFeedIsCaught(t *testing.T) {
	op := func(ms int64, line, reply string) Op {
		return Op{Call: ms * 1e6, Return: ms * 1e6, Args: strings.Fields(line), Reply: reply}
	}
	ops := []Op{
		op(10, "TH.DEBIT k 9", Ints(0, 5)), op(20, "TH.DEBIT k 5", Ints(1, 0)),
		op(1, "MSET k 5 j 5 a 3 b 4", OK), op(95, "TH.SPEND a 8 THEN b", Ints(0, 7, 0, -1, 0, 0)),
		op(30, "TH.HOLD h 10 DEBIT j 1", "*2\r\n:1\r\n"+Ints(1, 4)), op(90, "TH.CLOSE h DEBIT j 1", "*2\r\n:0\r\n"+Ints(1, 4)),
	}
	judge := func(feed string, dropped int64) error {
		events := strings.FieldsFunc(feed, func(r rune) bool { return r == ';' })
		page := fmt.Sprintf("*4\r\n%s%s%s*%d\r\n", Bulk("dropped"), Int(dropped), Bulk("events"), len(events))
		for _, event := range events {
			page += fmt.Sprintf("*%d\r\n", len(strings.Fields(event)))
			for word := range strings.FieldsSeq(event) {
				if n, err := strconv.ParseInt(word, 10, 64); err == nil {
					page += Int(n)
				} else {
					page += Bulk(word)
				}
			}
		}
		return Feed(ops, page, Options{})
	}
	const right = "kind refused key k time_ms 10 amount 9 left 5;kind exhausted key k time_ms 20 left 0;kind lapsed key j hold h time_ms 40;" +
		"kind refused key a time_ms 95 amount 8 left 3"
	if err := judge(right, 0); err != nil {
		t.Error(err)
	}
	for event := range strings.SplitSeq(right, ";") {
		if without := strings.Replace(right, event, "", 1); judge(without, 0) == nil || judge(without, 1) != nil {
			t.Errorf("without %q it says %v, and %v if events were dropped", event, judge(without, 0), judge(without, 1))
		}
	}
	for was, is := range map[string]string{"amount 9": "amount 8", "left 5": "left 4", "left 0": "left 1", "left 3": "left 7", "8 left 3": "8 left 2", "hold h": "hold i", "time_ms 40": "time_ms 35"} {
		if judge(strings.Replace(right, was, is, 1), 1) == nil {
			t.Errorf("%q passes for %q", is, was)
		}
	}
}

// The look for a lost command has no end. Unless it is placed where it first fits, the search comes back for it from the last command.
func TestALookAtTheFirstKeyChangesNothing(t *testing.T) {
	look := Op{Args: []string{firstRoom, "a", "8", "THEN", "b"}, Reply: Int(3)}
	if c, err := parseCommand(&look, parseReply(look.Reply), nil); err != nil || !c.inert() {
		t.Errorf("it is not inert: %v", err)
	}
}
