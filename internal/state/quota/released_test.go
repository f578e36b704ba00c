package quota

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Run this only on the source of a release: the point of a recording is that the release made it.
var recordFormat = flag.Int("record-format", 0, "write testdata/released for this format")

// A recording is a random history, with the replies of a release, and the digests of the state that it ended in.
type recording struct {
	Commands []command.Command // empty for a barrier
	Stamps   []command.Time    // since the epoch
	Replies  []command.Reply
	Digests  []uint64
}

func recordingsPath(f format.Number) string {
	return fmt.Sprintf("testdata/released/format%d.gob.gz", f)
}

// A log of an earlier format is replayed by this release, and its replicas run beside those of the one before.
func TestReleasedFormatsKeepTheirMeanings(t *testing.T) {
	t.Parallel()
	if *recordFormat != 0 {
		recordHistories(t, format.Number(*recordFormat))
		return
	}
	for _, f := range []format.Number{format.First, format.Eight} {
		for n, r := range readRecordings(t, f) {
			m := NewMachine(worldConfig)
			m.SetFormat(f)
			for i, c := range r.Commands {
				if len(c) == 0 {
					m.Barrier(epoch + r.Stamps[i])
				} else if got := apply(m, c, epoch+r.Stamps[i]); !slices.Equal(got, r.Replies[i]) {
					t.Fatalf("format %d, history %d, step %d: %v gives %v, and gave %v", f, n, i, c, got, r.Replies[i])
				}
			}
			if s := snapshot(m); r.Digests != nil && !slices.Equal(digests(t, s), r.Digests) {
				t.Fatalf("format %d, history %d ends in another state than it did: %v", f, n, entries(s))
			}
			m.Close()
		}
	}
}

func readRecordings(t *testing.T, f format.Number) (all []recording) {
	file, err := os.Open(recordingsPath(f))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	unpacked, err := gzip.NewReader(file)
	if err == nil {
		err = gob.NewDecoder(unpacked).Decode(&all)
	}
	if err != nil || len(all) == 0 {
		t.Fatalf("%d histories: %v", len(all), err)
	}
	return all
}

func recordHistories(t *testing.T, f format.Number) {
	var all []recording
	for seed := range uint64(200) {
		all = append(all, recordHistory(t, f, seed))
	}
	for seed := range uint64(500 * oneIf(f >= format.Eight)) {
		all = append(all, recordHistory(t, f, firstSeedWithPlans+seed))
	}
	file, err := os.Create(recordingsPath(f))
	if err != nil {
		t.Fatal(err)
	}
	packed, _ := gzip.NewWriterLevel(file, gzip.BestCompression)
	if err := errors.Join(gob.NewEncoder(packed).Encode(all), packed.Close(), file.Close()); err != nil {
		t.Fatal(err)
	}
}

// recordHistory sends some commands as the commits of their drafts. One in which the release panics ends before that, without a state.
func recordHistory(t *testing.T, f format.Number, seed uint64) (r recording) {
	w, m := newBatchedWorld(seed), NewMachine(worldConfig)
	defer m.Close()
	defer func() {
		if cause := recover(); cause != nil {
			t.Logf("seed %d: %v", seed, cause)
		}
	}()
	m.SetFormat(f)
	for i := range 60 {
		e := w.event()
		if w.spends && i == 0 {
			e.command = parse("plan set b 8 2 13")
		}
		if e.command != nil && needsUpgrade(e.command, f) {
			continue
		}
		if e.command != nil && w.IntN(8) == 0 {
			e.command, _ = drafted(draftOf(m, e.stamp, e.command), e.command)
		}
		r.Commands, r.Stamps, r.Replies = append(r.Commands, e.command), append(r.Stamps, e.stamp-epoch), append(r.Replies, e.applyTo(m))
	}
	r.Digests = digests(t, snapshot(m))
	return r
}
