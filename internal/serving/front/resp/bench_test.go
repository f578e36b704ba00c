package resp

import (
	"fmt"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// mixedPipeline is debits, takes, adds and reads on Zipf keys.
func mixedPipeline(depth int) []byte {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 100, 20_000_000)
	var text []byte
	for i := range depth {
		key := fmt.Sprintf("tenant:%09d", zipf.Uint64())
		text = append(text, frame([][]string{
			{"TH.DEBIT", key, "17"}, {"TH.TAKE", key, "1", "1000", "60000"}, {"TH.ADD", key, "250"}, {"GET", key},
		}[i%4]...)...)
	}
	return text
}

// roundTrip returns a function that sends one pipeline and reads its replies.
func roundTrip(t testing.TB, depth int) func() {
	return roundTripWith(t, nil, mixedPipeline(depth), depth)
}

func roundTripWith(t testing.TB, meter *usage.Meter, commands []byte, depth int) func() {
	reply := command.AppendInts(nil, 1, 98765)
	_, addr := start(t, Config{Backend: constant(reply), Usage: meter})
	w := dial(t, addr)
	replies := make([]byte, depth*len(appendReply(nil, reply, false)))
	return func() {
		must(w.Write(commands))
		must(io.ReadFull(w.Conn, replies))
	}
}

func TestACommandAllocatesNothing(t *testing.T) {
	const depth = 1000
	if allocs := testing.AllocsPerRun(100, roundTrip(t, depth)); allocs > depth/20 {
		t.Errorf("%v allocations for %d commands", allocs, depth)
	}
}

func cpuTime() time.Duration {
	var used syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &used)
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// BenchmarkPipeline reports CPU time over loopback, the client's and the
// kernel's included, with a backend that costs next to nothing.
func BenchmarkPipeline(b *testing.B) {
	for _, depth := range []int{1, 16, 256, 4096} {
		b.Run(fmt.Sprint("depth=", depth), func(b *testing.B) {
			measureCPU(b, depth, roundTrip(b, depth))
		})
	}
}

func measureCPU(b *testing.B, depth int, once func()) {
	b.ReportAllocs()
	before := cpuTime()
	for b.Loop() {
		once()
	}
	b.ReportMetric(float64(cpuTime()-before)/float64(b.N*depth), "cpu-ns/command")
}
