package quota

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
)

var manyCustomers = flag.Int("customers", 100_000, "for BenchmarkManyAccounts; each has nine levels below it, and ten receipts")

// BenchmarkManyAccounts reports what records add to the resident memory, with their names, and how long the executor stops for a tier or a checkpoint.
func BenchmarkManyAccounts(b *testing.B) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	m := NewMachine(capacity.Config{Chunks: 1024, OffHeap: true, MaxMemoryBytes: 16 << 30})
	defer m.Close()
	must := func(c command.Command) {
		if reply := apply(m, c, at(1)); reply.Code() != 0 || reply.String()[:2] == "[0" {
			b.Fatal(reply)
		}
	}
	must(onAccount("TH.TIER SET key requests/second 1000 tokens/minute 100000 calls 10"))
	must(onAccount("TH.TIER SET pro members key allowance 1000000 requests/second 1000 tokens/minute 100000"))
	each := func(unit string, records int, next func(customer, n int) command.Command) {
		before := residentBytes(b)
		for customer := range *manyCustomers {
			for n := range records {
				must(next(customer, n))
			}
			if m.ChangedBytes() > 1<<20 {
				m.Recycle(m.TakeChanges())
			}
		}
		b.ReportMetric(float64(residentBytes(b)-before)/float64(records**manyCustomers), unit)
	}
	charge := func(customer, n int, id []byte) command.Command {
		c := account.Command{Op: account.OpCharge, Path: fmt.Appendf(nil, "c%07d/key%d", customer, n%9), ID: id, Amounts: account.Amounts{account.Cost: 1, account.Tokens: 1}}
		return c.Append(nil)
	}
	each("B/level", 10, func(customer, n int) command.Command {
		if n == 0 {
			return onAccount("TH.ACCOUNT SET c%07d tier pro", customer)
		}
		return charge(customer, n, nil)
	})
	each("B/receipt", 10, func(customer, n int) command.Command { return charge(customer, n, fmt.Appendf(nil, "%08d", n)) })

	start := threadTime()
	must(onAccount("TH.TIER SET pro allowance 2000000"))
	b.ReportMetric(float64((threadTime() - start).Microseconds()), "µs/tier")

	for i := range 200_000 {
		must(charge(i/20%*manyCustomers, 0, nil))
	}
	start = threadTime()
	m.TakeChanges()
	b.ReportMetric(float64((threadTime() - start).Microseconds()), "µs/checkpoint")
	b.ReportMetric(0, "ns/op")
}

func threadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}

func residentBytes(b *testing.B) int {
	debug.FreeOSMemory()
	var size, pages int
	text, _ := os.ReadFile("/proc/self/statm")
	if _, err := fmt.Sscan(string(text), &size, &pages); err != nil {
		b.Skip("only Linux tells the resident memory")
	}
	return pages * os.Getpagesize()
}
