package account_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/account/accounttest"
)

func TestAdviceFollowsWhatRefused(t *testing.T) {
	s := accounttest.New()
	s.Do(0, strings.Fields("TH.ACCOUNT SET acme allowance 9 requests/minute 2 tokens/day 5")...)
	for _, step := range [][2]string{
		{"TH.CHARGE nobody LEFT", "{-1 0 -1} true"},
		{"TH.CHARGE acme cost 2", "{0 0 0} false"},
		{"TH.CHARGE acme cost 10 LEFT", "{-1 0 -1} true"},
		{"TH.CHARGE acme tokens 5 LEFT", "{2 0 60000} true"},
		{"TH.BEGIN acme/a id LEFT", "{2 0 30000} true"},
		{"TH.CHARGE acme tokens 1 LEFT", "{-1 0 86400000} true"},
	} {
		v, ok := account.VerdictOf(s.Do(0, strings.Fields(step[0])...))
		if got := fmt.Sprint(v.Advice()); !ok || got != step[1] {
			t.Errorf("%s: got %s", step[0], got)
		}
	}
}
