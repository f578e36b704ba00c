package workload

import (
	"flag"
	"log/slog"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/system"
	saving "github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

var cleanupLate = flag.Bool("cleanup.late", false, "BenchmarkCleanup hurries its work on several threads, and reports the time on the wall")

// BenchmarkCleanup saves what BenchmarkReplay's commands change, from one checkpoint to the next, on a disk that is as full as the default one.
// It reports the processor's time and the bytes written for each command, and the time that a peer's catch-up
// takes for 100 bytes of the state. Run it with -benchtime 1x.
func BenchmarkCleanup(b *testing.B) {
	for _, name := range []string{"metered", "accounts", "norrland", "calls"} {
		b.Run(name, func(b *testing.B) {
			s := newSaver(b, name)
			for b.Loop() {
				s.cycle()
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

type saver struct {
	*replay
	dir     string
	plan    bounds.Bounds
	store   *saving.Store
	manager *saving.Manager
	cuts    uint64
	clock   time.Duration
	logged  uint64
	// worked is the worker's time, and longestCut the executor's.
	worked, longestCut time.Duration
}

func newSaver(b *testing.B, name string) *saver {
	s := &saver{replay: newReplay(b, name), cuts: 1}
	b.Cleanup(s.executor.Close)
	s.plan, _ = bounds.Plan(int64(*replayScale*(4<<30)), 4<<30, proposers)
	s.dir = b.TempDir()
	s.store = s.openStore(s.dir)
	m := s.executor.Borrow()
	m.Barrier(s.now)
	m.Recycle(m.TakeChanges())
	s.must(s.store.Restore(saving.Cut{ID: s.cuts, Moment: m.Moment(), Size: m.SavedBytes(), Digester: m.Digester()}, func(chunk int) (entries []byte) {
		for copier, done := m.Copy(chunk), false; !done; {
			entries, done = copier.Step(entries)
		}
		return entries
	}))
	s.manager = saving.NewManager(saving.Config{
		ChangesBytes: s.plan.ChangesBytes, DeltaLogBytes: 1, LeastCheckpointBytes: 1, BytesPerSecond: s.plan.CleanupBytesPerSecond, ScrubPeriod: 1e6 * time.Hour,
		Go: func(_ bool, work func() error, done func()) {
			began := time.Now()
			took := timed(func() { s.must(work()) })
			if *cleanupLate {
				took = time.Since(began)
			}
			s.worked += took
			done()
		},
		Saved: func(*saving.View) {}, Log: slog.Default(), Totals: new(saving.Totals),
	}, s.store, s.executor, 0)
	return s
}

func (s *saver) must(err error) {
	if err != nil {
		s.b.Fatal(err)
	}
}

func (s *saver) openStore(dir string) *saving.Store {
	folder, err := disk.OpenOS(dir)
	s.must(err)
	options := s.plan.StoreOptions()
	if *cleanupLate {
		env := system.NewEnv(time.Now)
		s.b.Cleanup(env.Close)
		options.Threads, options.RunBytes, options.Each = runtime.GOMAXPROCS(0)/2, s.plan.ChangesBytes/8, env.Each
	}
	store, err := saving.Open(folder, options)
	s.must(err)
	s.b.Cleanup(func() { store.Close(); folder.Close() })
	return store
}

// cycle has as many deltas as come between two checkpoints of a full store.
func (s *saver) cycle() {
	commands, deltas := 0, int(50**replayScale)
	stale := s.b.TempDir()
	perCommand := func(part string, work func()) {
		written := s.store.WrittenBytes()
		s.worked = 0
		work()
		s.b.ReportMetric(float64(s.worked)/float64(commands), part+"-ns")
		s.b.ReportMetric(float64(s.store.WrittenBytes()-written)/float64(commands), part+"-B")
	}
	perCommand("delta", func() {
		for i := range deltas {
			for ; s.executor.ChangedBytes() < s.plan.ChangesBytes/3; commands += roundCommands {
				s.round()
			}
			if i == deltas-1 {
				s.must(os.CopyFS(stale, os.DirFS(s.dir)))
			}
			s.cut(i == deltas-1)
		}
	})
	s.b.ReportMetric(float64(s.longestCut.Microseconds()), "longest-cut-µs")
	s.catchUp(s.openStore(stale))
	perCommand("merge", func() { s.advanceWhile(func() bool { return s.manager.Status().Active }) })
}

func (s *saver) cut(isCheckpoint bool) {
	s.cuts++
	s.executor.Barrier(s.now)
	s.executor.Flush()
	s.longestCut = max(s.longestCut, timed(func() {
		s.manager.Cut(s.cuts, nil, isCheckpoint, 0, 1)
		s.executor.Flush()
	}))
	s.advanceWhile(s.manager.Saving)
}

func (s *saver) advanceWhile(unfinished func() bool) {
	for s.executor.Flush(); unfinished(); s.executor.Flush() {
		s.clock += time.Millisecond
		if *cleanupLate { // by the log's growth, all is overdue
			s.logged += 1 << 32
		}
		s.manager.Advance(s.clock, saving.LogState{End: 1 + s.logged, Durable: 1}, false)
	}
}

// catchUp replaces all of a peer's state and loads that, when the deltas are at their largest.
func (s *saver) catchUp(peer *saving.Store) {
	giver, taker := s.store.NewReader(), peer.NewReader()
	var giving, taking time.Duration
	for want := (saving.Want{End: peer.Chunks, Until: s.cuts}); want.First < want.End; {
		var bundle []byte
		var err error
		giving += timed(func() { bundle, want.First, err = giver.Bundle(want, 8*s.plan.PieceBytes) })
		s.must(err)
		taking += timed(func() { s.must(taker.Receive(bundle)) })
	}
	s.must(peer.Install(0))
	m := quota.NewMachine(s.plan.Machine)
	defer m.Close()
	loading := timed(func() {
		s.must(peer.Load(m, func(n int, work func(int) error) (err error) {
			for i := 0; i < n && err == nil; i++ {
				err = work(i)
			}
			return err
		}))
	})
	for unit, total := range map[string]time.Duration{"give": giving, "take": taking, "load": loading} {
		s.b.ReportMetric(float64(total)/float64(m.SavedBytes().Owners)*100, unit+"-ns/100B")
	}
}
