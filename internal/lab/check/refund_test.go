package check

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
)

func TestARefundMayLeaveWhateverTheDocumentsAllow(t *testing.T) {
	const (
		promotion = "SET k 100 PX 1000 | OK; "
		spend     = "TH.SPEND k 100 PLAN p | 1 50 100 RENEWS 100; "
		overdraw  = "TH.SPEND k 101 PLAN p | 1 49 101 RENEWS 101; "
	)
	for _, c := range []struct {
		steps             string
		paid, least, most int64
	}{
		{promotion + spend + "PERSIST k | 1", 100, 100, 100},
		{promotion + spend + "wait; TH.ADD k 5 | OK", 100, 5, 5},
		{promotion + overdraw + "wait; TH.ADD k 6 | OK", 101, 6, 6},
		{promotion + overdraw + "wait; SET k 5 | OK", 101, 6, 6},
		{promotion + spend + "wait; SET k 7 PX 9000 | OK; TH.SPEND k 1 PLAN p | 1 56 1 RENEWS 1", 101, 7, 107}, // K66, and its mend
		{"SET k 100 | OK; " + spend + "DEL k | 1; SET k 5 | OK", 100, 105, 105},
		{`SET k 100 | OK; TH.HOLD h 9000 SPEND k 100 PLAN p | 1, 1 50 100 RENEWS 100; DEL k | 1; SET k 5 | OK;
			TH.CLOSE h SPEND k 100 PLAN p | 1, 1 55 100 RENEWS 100`, 100, 5, 105}, // K240, and its mend
	} {
		for left := c.least - 1; left <= c.most+1; left++ {
			var want error
			if left < c.least || left > c.most {
				want = ErrWrong
			}
			report := Recording(refundStory(c.steps, c.paid, left), Options{})
			if err := report.Err(); !errors.Is(err, want) {
				t.Fatalf("%s: a refund that leaves %d gets the verdict %v", c.steps, left, err)
			}
		}
	}
}

// refundStory has the steps, a refund of all that was paid, and a read of what that leaves. A wait takes two seconds.
func refundStory(steps string, paid, left int64) []Op {
	const dayMs = 86400000
	all := fmt.Sprintf("TH.PLAN SET p OVERDRAFT 50 EVERY %d | OK; %s; TH.SPEND k 200 PLAN p REFUND | 1 %d %d RENEWS %d; GET k | =%d",
		dayMs, steps, left+50, paid, paid, left)
	var text string
	var at int
	for step := range strings.SplitSeq(all, ";") {
		at += 10
		if step == " wait" {
			at += 2000
			continue
		}
		text += fmt.Sprintf("%d %d 1 | %s\n", at, at, strings.ReplaceAll(strings.TrimSpace(step), "RENEWS", strconv.Itoa(dayMs-at)))
	}
	return story(text)
}
