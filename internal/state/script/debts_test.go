package script

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// A promotion of 100 is overdrawn by 1, changed, and refunded. Only new money, a SET or a PERSIST may make it last.
func TestChangingADebtAsAStringMakesNoCreditLast(t *testing.T) {
	for change, want := range map[string]string{
		"'INCREX', k, 'BYINT', -1":           "nil",
		"'INCREX', k, 'BYINT', -1, 'EX', 99": "nil",
		"'INCRBYFLOAT', k, -1":               "nil",
		"'INCRBYFLOAT', k, 0":                "nil",
		"'GETEX', k, 'EX', 99":               "nil",
		"'APPEND', k, '0'":                   "nil",
		"'INCREX', k, 'BYINT', 6":            `"106"`,
		"'SET', k, -2, 'IFEQ', -1":           `"99"`,
		"'GETEX', k, 'PERSIST'":              `"100"`,
	} {
		for _, beside := range []string{"'GET', k", "'TH.RESERVE', k, 'h', 0, 1000"} {
			if got := afterPromotionsEnd(beside, "'TH.SPEND', k, 101, 'PLAN', 'pro'", change, "'TH.SPEND', k, 101, 'PLAN', 'pro', 'REFUND'"); got != want {
				t.Errorf("after %s, %s leaves %s, and not %s", beside, change, got, want)
			}
		}
	}
}

// afterPromotionsEnd makes calls on a promotion of 100, and returns its balance once it should have ended.
func afterPromotionsEnd(calls ...string) string {
	m, local := quota.NewMachine(quota.Config{Chunks: 1}), new(Local)
	local.Run(m, command.SetPlan([]byte("pro"), &command.Plan{Overdraft: 20}).Append(nil), epoch)
	run := func(args string, at command.Time) string {
		return local.Run(m, new(Builder).Eval([]byte("local k = KEYS[1] return redis.call("+args+")"), words("k"), nil, false), at).String()
	}
	run("'SET', k, 100, 'PX', 2000", epoch)
	for _, args := range calls {
		run(args, epoch)
	}
	return run("'GET', k", epoch+3*command.Second)
}
