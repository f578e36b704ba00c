package script

import (
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

func TestChangingABalanceKeepsWhatIsHeldOfItsAllowance(t *testing.T) {
	for _, f := range []format.Number{format.Eight, format.Nine} {
		for change, want := range map[string]string{
			"'INCREX', k, 'BYINT', 50":           `"70"`,
			"'INCREX', k, 'BYINT', 50, 'EX', 99": `"70"`,
			"'INCRBYFLOAT', k, 50":               `"70"`,
			"'GETEX', k, 'EX', 99":               `"20"`,
			"'GETEX', k, 'PERSIST'":              `"20"`,
			"'APPEND', k, ''":                    `"20"`,

			"'SET', k, redis.call('GET', k) + 50, 'IFEQ', redis.call('GET', k)": `"70"`,
		} {
			m, local := quota.NewMachine(quota.Config{Chunks: 1}), new(Local)
			m.SetFormat(f)
			local.Run(m, command.SetPlan([]byte("pro"), &command.Plan{Allowance: 1000}).Append(nil), epoch)
			var replies []string
			for _, args := range []string{
				"'SET', k, 20", "'TH.HOLD', 'h', 9000, 'SPEND', k, 500, 'PLAN', 'pro'", change, "'TH.CLOSE', 'h', 'SPEND', k, 100, 'PLAN', 'pro'", "'GET', k",
			} {
				call := new(Builder).Eval([]byte("local k = KEYS[1] return redis.call("+args+")"), [][]byte{[]byte("k"), []byte("h")}, nil, false)
				replies = append(replies, local.Run(m, call, epoch).String())
			}
			if !strings.HasPrefix(replies[3], "[1 ") || replies[4] != want {
				t.Errorf("in format %d, %s should leave %s, but the replies are %v", f, change, want, replies)
			}
		}
	}
}
