package quota

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// callMix follows workloads/calls.json or workloads/one-customer.json. Each call is closed after three seconds.
type callMix struct {
	name                         string
	users, usersOfOrg, perSecond int
}

func callKey(kind byte, index int) []byte { return fmt.Appendf(nil, "%c%043d", kind, index) }

func (mix callMix) append(dst []byte, j command.Joint, user int, n int64) command.Command {
	org := user / mix.usersOfOrg
	dst = j.AppendHead(dst, 5)
	for _, key := range [][]byte{callKey('u', user), callKey('t', user/10), callKey('o', org)} {
		dst = j.AppendCheck(dst, command.Op{Kind: command.KindDebit, Key: key, N: n})
	}
	dst = j.AppendCheck(dst, command.Op{Kind: command.KindTake, Key: callKey('b', org), N: n, Limit: 8e9, PeriodMs: 60_000})
	return j.AppendCheck(dst, command.Op{Kind: command.KindWindow, Key: callKey('w', user), N: 1, Limit: 2e6, PeriodMs: 60_000})
}

// BenchmarkWholeCall applies a hold on five keys and its close, once the first receipts have been swept.
// Those last a second here, so that it need not run for half a minute first.
func BenchmarkWholeCall(b *testing.B) {
	for _, mix := range []callMix{{"uneven", 2_000_000, 100, 100_000}, {"one-customer", 1000, 1000, 30_000}} {
		b.Run(mix.name, mix.run)
	}
}

func (mix callMix) run(b *testing.B) {
	const batchCalls, batches = 16, 256
	config := benchConfig
	config.FeedBytes = *benchFeed
	m, now := NewMachine(config), epoch
	defer m.Close()
	for kind, keys := range map[byte]int{'u': mix.users, 't': mix.users / 10, 'o': mix.users / mix.usersOfOrg} {
		for i := range keys {
			apply(m, command.Op{Kind: command.KindSet, Key: callKey(kind, i), N: 1e13}.Append(nil), now)
		}
	}
	popularity, open := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, uint64(mix.users-1)), make([]int, 3*mix.perSecond)
	var calls, logBytes, changedBytes int
	draw := func() (cmds []command.Command) {
		for range batchCalls * batches {
			user := &open[calls%len(open)]
			closing := mix.append(nil, command.Joint{Kind: command.KindClose, Name: benchKey(calls), LifeMs: 1000}, *user, 700)
			*user = int(popularity.Uint64())
			holding := mix.append(nil, command.Joint{Kind: command.KindHold, Name: benchKey(calls + len(open)), LifeMs: 60_000}, *user, 2000)
			holding.SetArrival(epoch + command.Time(calls)*command.Second/command.Time(mix.perSecond))
			cmds, calls, logBytes = append(cmds, closing, holding), calls+1, logBytes+len(closing)+len(holding)
		}
		return cmds
	}
	var drawn []command.Command
	applyBatch := func() {
		if len(drawn) == 0 {
			b.StopTimer()
			drawn, changedBytes = draw(), changedBytes+int(m.ChangedBytes())
			m.Recycle(m.TakeChanges())
			b.StartTimer()
		}
		if now += batchCalls * command.Second / command.Time(mix.perSecond); now >= m.Clock()+command.Second {
			m.Barrier(now)
		}
		m.Apply(drawn[:2*batchCalls], now, nil)
		drawn = drawn[2*batchCalls:]
	}
	for now < epoch+7*command.Second {
		applyBatch()
	}
	for call := 0; b.Loop(); call++ {
		if call%batchCalls == 0 {
			applyBatch()
		}
	}
	b.ReportMetric(float64(logBytes)/float64(calls), "log-B/op")
	b.ReportMetric(float64(changedBytes)/float64(calls), "changed-B/op")
}
