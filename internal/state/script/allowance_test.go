package script

import (
	"math/rand/v2"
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

// Every command on a balance gives the same reply with and without a hold that the allowance covers, and that is closed at 0.
func TestAHoldOfAllowanceChangesNoReplyAboutTheBalance(t *testing.T) {
	commands := []string{
		"'GET', k", "'EXISTS', k", "'TYPE', k", "'STRLEN', k", "'DEL', k", "'GETDEL', k", "'PERSIST', k", "'PEXPIRE', k, 15", "'GETEX', k, 'PX', 35",
		"'SET', k, 50", "'SET', k, 9, 'NX'", "'SET', k, 8, 'XX'", "'SET', k, -7, 'PX', 15", "'SET', k, 1, 'IFEQ', 50", "'MSET', k, 30", "'GETSET', k, 4",
		"'INCRBY', k, 7", "'DECRBY', k, 20", "'INCREX', k, 'BYINT', 5", "'INCRBYFLOAT', k, 3", "'SET', k, (redis.call('GET', k) or 0) + 50",
		"'TH.ADD', k, 11", "'TH.DEBIT', k, 10", "'TH.SPEND', k, 6", "'TH.RESERVE', k, 'r', 10, 25", "'TH.SETTLE', k, 'r', 30",
		"'TH.ALL', 'DEBIT', k, 3, 'RESERVE', k, 's', 3, 995",
	}
	for seed := range uint64(100) {
		random, local, now := rand.New(rand.NewPCG(seed, 0)), new(Local), epoch
		run := func(m *quota.Machine, args string) string {
			return local.Run(m, new(Builder).Eval([]byte("local k = KEYS[1] return redis.pcall("+args+")"), [][]byte{[]byte("k"), []byte("h")}, nil, false), now).String()
		}
		plain, held := quota.NewMachine(quota.Config{Chunks: 1}), quota.NewMachine(quota.Config{Chunks: 1})
		local.Run(held, command.SetPlan([]byte("pro"), &command.Plan{Allowance: 1000}).Append(nil), now)
		var history []string
		for step := range 20 {
			if extra, due := map[int]string{3: "'TH.HOLD', 'h', 55, 'SPEND', k, 100", 8: "'TH.HOLD', 'h', 25, 'SPEND', k, 900", 15: "'TH.CLOSE', 'h', 'SPEND', k, 0"}[step]; due {
				if reply := run(held, extra+", 'PLAN', 'pro'"); !strings.Contains(reply, " [1 ") {
					t.Fatalf("after %q, %s gets %s", history, extra, reply)
				}
				history = append(history, extra)
			}
			now = now.PlusMs(10 * random.Int64N(2))
			for _, args := range []string{commands[random.IntN(len(commands))], "'GET', k"} {
				history = append(history, args)
				if want, got := run(plain, args), run(held, args); got != want {
					t.Fatalf("the last of %q gets %s, and %s without the hold", history, got, want)
				}
			}
		}
	}
}

func TestAScriptCannotWriteBackWhatAHoldOfFormat8HasTaken(t *testing.T) {
	for _, f := range []format.Number{format.Nine, format.Ten} {
		m, local := quota.NewMachine(quota.Config{Chunks: 1}), new(Local)
		run := func(args string) command.Reply {
			return local.Run(m, new(Builder).Eval([]byte("return redis.call("+args+")"), [][]byte{[]byte("k"), []byte("h")}, nil, false), epoch)
		}
		m.SetFormat(format.Eight)
		local.Run(m, command.SetPlan([]byte("pro"), &command.Plan{Allowance: 1000}).Append(nil), epoch)
		run("'SET', 'k', 20")
		run("'TH.HOLD', 'h', 9000, 'SPEND', 'k', 500, 'PLAN', 'pro'")
		m.SetFormat(f)
		for _, read := range []string{"'GET', 'k'", "'GETEX', 'k'", "'GETDEL', 'k'", "'GETSET', 'k', 0", "'GETRANGE', 'k', 0, -1"} {
			for _, write := range []string{"SET", "GETSET"} {
				topUp := run("'" + write + "', 'k', redis.call(" + read + ") + redis.call('INCRBY', 'h', 100)")
				if other := run("'GET', 'h'").String(); !strings.HasPrefix(topUp.String(), "ERR the balance") || other != "nil" {
					t.Fatalf("in format %d, %s and %s get %v, and the other key has %s", f, read, write, topUp, other)
				}
			}
		}
		topUp := run("'SET', 'k', redis.call('GET', 'k') + 100")
		run("'TH.CLOSE', 'h', 'SPEND', 'k', 100, 'PLAN', 'pro'")
		if balance := run("'GET', 'k'").String(); !strings.HasPrefix(topUp.String(), "ERR the balance") || balance != `"20"` {
			t.Errorf("in format %d the top-up gets %v, and leaves %s", f, topUp, balance)
		}
	}
}

func TestAKeyWhoseAllowanceIsHeldStaysABudget(t *testing.T) {
	for _, change := range []string{"'INCRBYFLOAT', 'k', 0.5", "'SET', 'k', 'text'", "'APPEND', 'k', 'x'", "'HSET', 'k', 'f', 1", "'RENAME', 'j', 'k'"} {
		for _, existing := range []string{"'j'", "'k', 1, 'j'"} {
			m, local := quota.NewMachine(quota.Config{Chunks: 1}), new(Local)
			local.Run(m, command.SetPlan([]byte("pro"), &command.Plan{Allowance: 1000}).Append(nil), epoch)
			source := "redis.call('MSET', " + existing + ", 1) redis.call('TH.HOLD', 'h', 9000, 'SPEND', 'k', 500, 'PLAN', 'pro') return redis.pcall(" + change + ")"
			if reply := local.Run(m, new(Builder).Eval([]byte(source), words("k j h"), nil, false), epoch); !strings.HasPrefix(reply.String(), "WRONGTYPE") {
				t.Errorf("after MSET %s, %s gets %v", existing, change, reply)
			}
		}
	}
}
