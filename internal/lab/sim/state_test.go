// The race detector makes these ten times slower, and a cluster here is one
// goroutine. `make test-all` runs them without it.

//go:build !race

package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

func (m *machine) status() replica.Status { return m.process.node.Status() }

func (s *story) require(path string) {
	if s.reached[path] == 0 {
		s.failf("no replica %s", path)
	}
}

func contents(folder disk.Folder, name string) []byte {
	file := must(folder.Open(name))
	data := make([]byte, must(file.Size()))
	must(0, disk.ReadFull(file, data, 0))
	return data
}

// Each harm is to something that the next start would read. The replica goes on
// voting, and is needed for a majority after that start.
func TestTheScrubRepairsAnyFileOfARunningReplica(t *testing.T) {
	t.Parallel()
	zero := func(m *machine, name string) {
		must(must(m.disk.Open(name)).WriteAt(make([]byte, len(contents(m.disk, name))), 0))
	}
	remove := func(m *machine, name string) { must(0, m.disk.Remove(name)) }
	for _, c := range []struct {
		files string
		harm  func(m *machine, name string)
	}{
		{"label", zero}, {"label", remove}, {"log-secret", zero}, {"log-secret", remove}, {"log-0", zero},
		{"state-catalog", zero}, {"state-catalog", remove}, {"state-segments", zero}, {"", zero},
		{"state-segments", func(m *machine, name string) { must(0, must(m.disk.Open(name)).Truncate(100)) }},
	} {
		shape := plainShape(3)
		shape.scrubPeriod = 300 * ms
		s := newStory(shape)
		s.play(t, func() {
			s.do("repeat 100 via 1 TH.ADD key-# 1", "checkpoint 0", "wait 50ms", "repeat 20 via 1 TH.ADD key-# 1")
			m := s.machines[2]
			incarnation := m.status().Incarnation
			m.spoiled = true
			for _, name := range must(m.disk.List()) {
				if strings.HasPrefix(name, c.files) {
					c.harm(m, name)
				}
			}
			s.runFor(3 * shape.scrubPeriod)
			// Every cut replaces the catalog and the log's head, so those may be mended unseen.
			unseen := c.files == "state-catalog" || c.files == "log-0"
			if now := m.status(); now.Incarnation != incarnation || !now.Ready || now.Repairs == 0 && !unseen {
				s.failf("with %q harmed, it has made %d repairs:%s", c.files, now.Repairs, s.describe())
			}
			m.spoiled = false // so that it may not find its disk damaged
			s.do("crash 012", "start 12", "ask via 2 GET key-7")
		})
		requireLastLine(t, s, `GET key-7 via 2: "2"`)
	}
}

func TestALoneReplicaRepairsAnyFileThatIsCutShort(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"label", "log-secret", "log-tail", "log-0", "state-catalog", "state-segments", ""} {
		shape := plainShape(1)
		shape.scrubPeriod = 300 * ms
		s := newStory(shape)
		s.play(t, func() {
			s.do("repeat 100 via 0 TH.ADD key-# 1", "checkpoint 0", "wait 50ms", "repeat 20 via 0 TH.ADD key-# 1")
			m := s.machines[0]
			m.spoiled = true
			for _, name := range must(m.disk.List()) {
				if strings.HasPrefix(name, prefix) {
					must(0, must(m.disk.Open(name)).Truncate(0))
				}
			}
			s.do("wait 1s", "restart 0", "ask via 0 GET key-7")
		})
		requireLastLine(t, s, `GET key-7 via 0: "2"`)
	}
}

// No scrub is due, and no write needs a name.
func TestALoneReplicaSoonMissesAnyFile(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"label", "log-secret", "log-tail", "log-0", "state-catalog", "state-segments", ""} {
		shape := plainShape(1)
		shape.scrubPeriod = time.Hour
		s := newStory(shape)
		s.play(t, func() {
			s.do("repeat 100 via 0 TH.ADD key-# 1", "checkpoint 0", "wait 50ms")
			m := s.machines[0]
			m.spoiled = true
			for _, name := range must(m.disk.List()) {
				if strings.HasPrefix(name, prefix) {
					must(0, m.disk.Remove(name))
				}
			}
			s.do("repeat 20 via 0 TH.ADD key-# 1", "wait 700ms", "crash 0", "start 0", "ask via 0 GET key-7")
		})
		requireLastLine(t, s, `GET key-7 via 0: "2"`)
	}
}

func TestALoneReplicaIsKilledBeforeItMissesAFile(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "K18", "damaged data.*restore a backup", func() error {
		s := newStory(plainShape(1))
		s.setScene()
		if s.do("repeat 100 via 0 TH.ADD key-# 1", "checkpoint 0", "wait 50ms"); s.err != nil {
			t.Fatal(s.err)
		}
		s.machines[0].spoiled = true
		must(0, s.machines[0].disk.Remove("state-segments"))
		s.do("kill 0", "start 0", "until ready 0")
		return s.err
	})
}

// The state's own scrub is not due, so no cut frees the log by chance.
func TestTheScrubFindsRotInTheLog(t *testing.T) {
	t.Parallel()
	shape := plainShape(3)
	shape.scrubPeriod, shape.chunks = 2*time.Second, 1
	s := newStory(shape)
	s.play(t, func() {
		m := s.machines[2]
		s.do("restart 2", "until ready 2", "wait 1200ms", "ask via 1 INCRBY in-the-log 1")
		s.do("repeat 40 via 1 TH.ADD k 1") // the log writes its last page again and again
		for _, name := range must(m.disk.List()) {
			if at := bytes.Index(contents(m.disk, name), []byte("in-the-log")); at >= 0 {
				must(must(m.disk.Open(name)).WriteAt([]byte("rot"), int64(at)))
			}
		}
		m.spoiled = true
		s.do("until someone repaired the log with a checkpoint", "wait 50ms")
		m.spoiled = false
		s.do("crash 012", "start 12", "ask via 2 GET in-the-log")
	})
	requireLastLine(t, s, `GET in-the-log via 2: "1"`)
}

func TestAReplicaThatLosesAFileIsRebuiltFromItsPeers(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"state-segments", "log-0"} {
		shape := plainShape(3)
		shape.scrubPeriod = 300 * ms
		s := newStory(shape)
		s.play(t, func() {
			s.do("repeat 100 via 1 TH.ADD key-# 1", "checkpoint 0", "wait 50ms")
			m := s.machines[2]
			m.spoiled = true
			must(0, disk.RemoveAll(m.disk, func(name string) bool { return strings.HasPrefix(name, prefix) }))
			s.do("until someone found its disk damaged", "ask via 2 GET key-7")
		})
		requireLastLine(t, s, `GET key-7 via 2: "1"`)
	}
}

// No command touches the key, so no delta and no digest would ever show it.
func TestTheScrubFindsAFlippedBitInAColdKey(t *testing.T) {
	t.Parallel()
	const value = 0x123456789a
	shape := plainShape(3)
	shape.scrubPeriod = 300 * ms
	s := newStory(shape)
	s.play(t, func() {
		s.do(fmt.Sprint("ask via 1 INCRBY cold ", value), "checkpoint 0", "wait 50ms", "load via 1")
		m := s.machines[2]
		m.spoiled = true
		rewrite(m, "cold", func(b []byte) { b[bytes.Index(b, binary.LittleEndian.AppendUint32(nil, value&(1<<32-1)))] ^= 1 })
		s.do("until someone found its memory changed", "ask via 2 GET cold")
	})
	requireLastLine(t, s, fmt.Sprintf(`GET cold via 2: "%d"`, value))
}

func TestAnIdleClusterRewritesNoKeysAndGathersNoDeltas(t *testing.T) {
	t.Parallel()
	shape := plainShape(3)
	shape.scrubPeriod, shape.barrierEvery, shape.logBytes, shape.checkpointBytes = 300*ms, 30*ms, 32<<10, 4<<10
	s := newStory(shape)
	s.play(t, func() {
		s.do("repeat 100 via 1 TH.ADD key-# 1", "checkpoint 0", "wait 1s")
		m := s.machines[0]
		before, state, catalog := m.status(), contents(m.disk, "state-segments"), contents(m.disk, "state-catalog")
		s.do("wait 20s")
		now := m.status()
		if now.Deltas < before.Deltas+100 || now.Checkpoints != before.Checkpoints || now.MergeBacklogBytes != 0 {
			s.failf("it has cut %d times, merged %d times, and has %d bytes of deltas", now.Deltas-before.Deltas, now.Checkpoints-before.Checkpoints, now.MergeBacklogBytes)
		}
		const longerNumbers = 32
		if grown := len(contents(m.disk, "state-catalog")) - len(catalog); grown > longerNumbers || !bytes.Equal(state, contents(m.disk, "state-segments")) {
			s.failf("the catalog has grown by %d bytes, or the keys have been written", grown)
		}
	})
}

// Every run checks the changes' peak. These make sure that it is reached.
func TestChangesStayInsideTheirMemory(t *testing.T) {
	t.Parallel()
	const writes = "repeat 600 via 1 TH.ADD a-key-with-a-name-that-is-fairly-long-# 1"
	for name, c := range map[string]struct {
		plot []string
		path string
	}{
		"on a stalled disk": {[]string{"stall snapshots * 2s", writes}, ""},
		"with no barriers":  {[]string{"crash 4", writes, "changes 4096", "start 4", "until ready 4"}, "cut between barriers"},
		"in a replay":       {[]string{writes, "crash 4", "changes 4096", "start 4", "until ready 4"}, "cut during a replay"},
	} {
		t.Run(name, func(t *testing.T) {
			shape := plainShape(5)
			if c.path == "" {
				shape.changesBytes = 4096
			}
			s := newStory(shape)
			s.play(t, func() {
				s.do(c.plot...)
				if peak := s.machines[4].status().PeakChangesBytes; c.path != "" {
					s.require(c.path)
				} else if peak < shape.changesBytes {
					s.failf("the changes took only %d bytes", peak)
				}
			})
		})
	}
}

// crowdedStory has three replicas with full stores, of which 2 has missed so
// much that it must fetch every key again.
func crowdedStory(t *testing.T, replicas int, plot func(*story, *crowd)) {
	t.Helper()
	s := newStory(plainShape(replicas).crowd())
	s.play(t, func() {
		c := s.newCrowd()
		s.do("checkpoint 0", "wait 50ms", "crash 2")
		c.churn(ms)
		s.do("wait 1s")
		plot(s, c)
		c.stopped = true
	})
}

// The hollow replica is needed for a majority, and has forgotten nothing that it promised.
func TestAReplicaGivesUpItsOnlyCopyAndStillCounts(t *testing.T) {
	t.Parallel()
	crowdedStory(t, 3, func(s *story, c *crowd) {
		c.stopped = true
		s.do("ask via 0 INCRBY k 1", "wait 50ms", "crash 0", "start 2", "until someone gave up its only copy", "crash 1", "restart 2", "wait 500ms")
		if m := s.machines[2]; m.ready() || !storeOn(m).View().Hollow {
			s.failf("it is ready, or not hollow")
		}
		s.do("start 1", "ask via 2 GET k")
		requireLastLine(t, s, `GET k via 2: "1"`)
	})
}

// The link is too slow for as long as the writes go on, and their changes overflow the room that is left.
func TestALongTransferFoldsWhatItHasFetched(t *testing.T) {
	t.Parallel()
	crowdedStory(t, 3, func(s *story, c *crowd) {
		c.stopped = true
		s.runFor(10 * ms)
		writers := &crowd{world: s.world}
		writers.churn(4 * ms)
		s.thin = &thinWay{id: 2, bytesPerSecond: 128 << 10}
		s.do("lag 2 <> * 16ms", "start 2", "wait 5s")
		s.waitFor(func() bool { return s.reached["folded what it had fetched"] > 0 }) // that takes 4 to 6 s
		s.thin, writers.stopped = nil, true
		s.require("folded what it had fetched")
	})
}

func TestDeltasWaitForAMergeRatherThanPassTheBound(t *testing.T) {
	t.Parallel()
	shape := plainShape(3).crowd()
	shape.diskTime = 5 * ms
	s := newStory(shape)
	s.play(t, func() {
		c := s.newCrowd()
		c.churn(ms / 2)
		s.do("wait 2s")
		s.waitFor(func() bool { return s.reached["made a delta wait for a merge"] > 0 })
		c.stopped = true
		s.require("made a delta wait for a merge")
	})
}

// What is fetched twice is at most the bundles that were under way.
func TestAnInterruptedTransferLosesOnlyWhatIsInFlight(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const bundleBytes = 8 << 10
	fetched := func(donors int, interrupt ...string) (total uint64) {
		crowdedStory(t, 5, func(s *story, c *crowd) {
			c.stopped = true
			// Replica 4's scrub takes it to a cut that the others lack.
			s.scrubPeriod = 100 * ms
			s.do("restart 4", "until ready 4", "wait 200ms")
			s.scrubPeriod = time.Hour
			s.do("wipe 2", "start 2")
			m := s.machines[2]
			s.waitFor(func() bool { return m.status().FetchedBytes > 100<<10 })
			if slices.Contains(interrupt, "restart 2") {
				total = m.status().FetchedBytes
			}
			s.do(interrupt...)
			s.do("until ready 2")
			total += m.status().FetchedBytes
		})
		return total - uint64(donors*bundleBytes)
	}
	undisturbed := fetched(0)
	if own, donors := fetched(4, "restart 2"), fetched(1, "crash 4"); max(own, donors) > undisturbed {
		t.Errorf("beyond those bundles, it fetched %d bytes after a restart and %d after a donor's death; undisturbed, %d", own, donors, undisturbed)
	}
}

// The copy that a repair writes was taken while these commands ran.
func TestTheScrubRepairsUnderLoad(t *testing.T) {
	t.Parallel()
	shape := plainShape(3)
	shape.scrubPeriod, shape.chunks = 100*ms, 1
	s := newStory(shape)
	s.play(t, func() {
		s.do("load via 0", "load via 1", "load via 2", "wait 100ms")
		for range 5 {
			s.do("rot 2", "until someone repaired its disk from memory", "wait 200ms")
		}
		if s.reached["found its memory changed"] > 0 {
			s.failf("it took a repair for a change of its memory")
		}
		s.machines[2].spoiled = false
		s.do("restart 2")
	})
}

// The donors keep 16 deltas, and their scrubs would cut that often in a fraction of the transfer.
func TestAThinLinkOutlastsAQuickScrub(t *testing.T) {
	t.Parallel()
	shape := plainShape(3).crowd()
	shape.scrubPeriod = 100 * ms
	s := newStory(shape)
	s.play(t, func() {
		s.newCrowd()
		s.do("checkpoint 0", "wait 50ms", "load via 0", "wipe 2", "lag 2 <> * 20ms", "start 2")
		m := s.machines[2]
		const stateBytes = crowdBatches * crowdBatchKeys * crowdKeyBytes
		if !s.runUntil(10*time.Second, m.ready) || m.status().FetchedBytes > stateBytes*13/10 {
			s.failf("it has fetched %d bytes for a state of %d:%s", m.status().FetchedBytes, stateBytes, s.describe())
		}
	})
}

// The replica has just started when it is asked, and then reads a checkpoint that the others took earlier.
func TestABackupAtAReplicaThatIsBehindHoldsAllThatWasAcknowledged(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(3))
	s.play(t, func() {
		s.do("crash 2", "ask via 0 INCRBY k 1", "checkpoint 0", "wait 50ms", "ask via 0 INCRBY k 1", "start 2")
		m, request := s.machines[2], new(replica.CheckpointRequest)
		var progress checkpoint.Progress
		later := func() (checkpoint.Progress, error) {
			before := progress.Chunks
			if !s.waitFor(func() bool { progress = request.Advance(m.process.node); return progress.Chunks > before }) {
				s.failf("no checkpoint was merged:%s", s.describe())
			}
			return progress, nil
		}
		first := must(later())
		var backup bytes.Buffer
		must(0, storeOn(m).Backup(&backup, first, later, func() error { return nil }))
		want := (&entry.Entry{Kind: record.KindCounter, Key: []byte("k"), Balance: int128.Int{}.Plus(2)}).Append(nil)
		if !bytes.Contains(backup.Bytes(), want) {
			s.failf("the backup lacks the second write")
		}
	})
}
