package resp

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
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

// meteredCommand and callCommand are like those of workloads/metered.json and calls.json.
func meteredCommand(random *rand.Rand, zipf *rand.Zipf) []string {
	key := func(kind string, size int) string {
		return fmt.Sprintf("shop:%s:%0*d", kind, size-len(kind)-len("shop::"), zipf.Uint64())
	}
	n, id := fmt.Sprint(1+random.IntN(200)), fmt.Sprintf("shop:%016x", random.Uint64())
	switch share := random.IntN(110); {
	case share < 40:
		return []string{"TH.TAKE", key("calls", 64), n, "200000", "2592000000"}
	case share < 58:
		return []string{"TH.WINDOW", key("daily", 48), "1", "5000", "86400000"}
	case share < 74:
		return []string{"TH.ALL", "DEBIT", key("a", 52), n, "DEBIT", key("b", 52), n, "DEBIT", key("c", 52), n, "DEBIT", key("d", 52), n}
	case share < 85:
		return []string{"TH.ONCE", id, "40000", "TH.DEBIT", key("wallet", 44), n}
	case share < 86:
		return []string{"GET", key("wallet", 44)}
	case share < 96:
		return []string{"TH.RESERVE", key("job", 44), id, n, "120000"}
	case share < 106:
		return []string{"TH.SETTLE", key("job", 44), id, n}
	}
	return []string{"TH.ADD", key("used", 56), "-" + n}
}

func callCommand(random *rand.Rand, zipf *rand.Zipf) []string {
	user, n, name := zipf.Uint64(), fmt.Sprint(100+random.IntN(3900)), fmt.Sprintf("shop:%016x", random.Uint64())
	key := func(check, sharedBy uint64) string { return fmt.Sprintf("shop:%d:%037d", check, user/sharedBy) }
	args := [][]string{{"TH.HOLD", name, "60000"}, {"TH.CLOSE", name}}[random.IntN(2)]
	return append(args, "DEBIT", key(0, 1), n, "SPEND", key(1, 10), n, "PLAN", "pro", "THEN", key(2, 10),
		"TAKE", key(3, 100), n, "4000000000", "60000", "WINDOW", key(4, 1), "1", "2000000", "60000")
}

// instantEdge is a constant backend that keeps the order.
type instantEdge struct{ constant }

func (instantEdge) OrdersWrites() bool { return false }
func (instantEdge) KeepsOrder()        {}

// BenchmarkWorkloads is BenchmarkPipeline for real commands, from an admin and from a tenant's user.
func BenchmarkWorkloads(b *testing.B) {
	const depth = 512
	reply := command.AppendInts(nil, 1, 98765, 0)
	for _, way := range []string{"edge", "edge/tenant", "replica"} {
		for i, draw := range []func(*rand.Rand, *rand.Zipf) []string{meteredCommand, callCommand} {
			b.Run(way+"/"+[]string{"metered", "calls"}[i], func(b *testing.B) {
				config := Config{Backend: instantEdge{constant(reply)}}
				if way == "replica" {
					config.Backend = constant(reply)
				} else if way == "edge/tenant" {
					config.Users, config.Usage = authtest.Users(b), meterOf("shop:", "bank:")
				}
				_, addr := start(b, config)
				w, random := dial(b, addr), rand.New(rand.NewPCG(1, 2))
				if config.Users != nil {
					w.play("AUTH gateway the-long-secret-of-gateway → OK")
				}
				var commands []byte
				for zipf, n := rand.NewZipf(random, 1.1, 1, 2_000_000), 0; n < depth; n++ {
					args := draw(random, zipf)
					if at := slices.Index(args, "PLAN"); at > 0 && config.Users != nil {
						args = slices.Delete(args, at, at+2)
					}
					commands = append(commands, frame(args...)...)
				}
				want := bytes.Repeat(appendReply(nil, reply, false), depth)
				got := make([]byte, len(want))
				measureCPU(b, depth, func() {
					must(w.Write(commands))
					if must(io.ReadFull(w.in, got)); !bytes.Equal(got, want) {
						b.Fatalf("got %.200q", got)
					}
				})
			})
		}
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
