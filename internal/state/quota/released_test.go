package quota

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/draft"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
)

// Run this only on the source of a release: the point of a recording is that the release made it.
var recordFormat = flag.Int("record-format", 0, "write testdata/released for this format")

// A recording is a random history, with the replies of a release, and the digests of the state that it ended in.
type recording struct {
	Commands []command.Command // empty for a barrier
	Stamps   []command.Time    // since the epoch
	Replies  []command.Reply
	Digests  []uint64
	// From format 9 on there are also the sum of the writes at each barrier, and the pages of a last scan.
	WriteSums []uint64
	Scanned   []string
}

// recordedIn returns the machine for a format's recordings. From format 9 on it has enough chunks to show their hash.
func recordedIn(f format.Number) *Machine {
	config := worldConfig
	if f >= format.Nine {
		config.Chunks = 16
	}
	m := NewMachine(config)
	m.SetFormat(f)
	return m
}

// scanned lists each page of a scan, with the cursor that follows it.
func scanned(m *Machine) (pages []string) {
	for cursor := uint64(0); pages == nil || cursor != 0; {
		var keys [][]byte
		cursor, keys = m.Browser.Scan(cursor, 1)
		slices.SortFunc(keys, bytes.Compare)
		if len(keys) > 0 || cursor == 0 {
			pages = append(pages, fmt.Sprintf("%s %d", keys, cursor))
		}
	}
	return pages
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
	for _, f := range []format.Number{format.First, format.Eight, format.Nine, format.Ten} {
		for n, r := range readRecordings(t, f) {
			m := recordedIn(f)
			var sums []uint64
			for i, c := range r.Commands {
				if len(c) == 0 {
					m.Barrier(epoch + r.Stamps[i])
					sums = append(sums, m.store.Writes.AtBarrier.Sum)
				} else if got := apply(m, c, epoch+r.Stamps[i]); !slices.Equal(got, r.Replies[i]) {
					t.Fatalf("format %d, history %d, step %d: %v gives %v, and gave %v", f, n, i, c, got, r.Replies[i])
				}
			}
			if s := snapshot(m); r.Digests != nil && !slices.Equal(digests(t, s), r.Digests) {
				t.Fatalf("format %d, history %d ends in another state than it did: %v", f, n, entries(s))
			}
			if got := scanned(m); r.Scanned != nil && (!slices.Equal(got, r.Scanned) || !slices.Equal(sums, r.WriteSums)) {
				t.Fatalf("format %d, history %d scans as %q with the sums %x, and did as %q with %x", f, n, got, sums, r.Scanned, r.WriteSums)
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
	for seed := range uint64(500 * record.OneIf(f >= format.Eight)) {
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
	w, m := newBatchedWorld(seed), recordedIn(f)
	defer m.Close()
	defer func() {
		if cause := recover(); cause != nil {
			t.Logf("seed %d: %v", seed, cause)
		}
	}()
	for i := range 60 {
		e := w.event()
		if w.spends && i == 0 {
			e.command = parse("plan set b 8 2 13")
		}
		if e.command != nil && w.IntN(8) == 0 {
			e.command, _ = drafted(draftOf(m, e.stamp, e.command), e.command)
		}
		if e.command != nil && f >= format.Nine {
			e.command = w.perhapsConditional(m, w.perhapsOpaque(m, e), e.stamp)
		}
		r.Commands, r.Stamps, r.Replies = append(r.Commands, e.command), append(r.Stamps, e.stamp-epoch), append(r.Replies, e.applyTo(m))
		if e.command == nil {
			r.WriteSums = append(r.WriteSums, m.store.Writes.AtBarrier.Sum)
		}
	}
	r.Digests, r.Scanned = digests(t, snapshot(m)), scanned(m)
	return r
}

// perhapsOpaque gives some histories, in place of an event's command, commits that store strings and the pages of lists.
func (w *world) perhapsOpaque(m *Machine, e event) command.Command {
	if w.keys != 3 || w.IntN(3) > 0 {
		return e.command
	}
	key := []byte(pick(w, "a", "c", strings.Repeat("k", 300)))
	if w.IntN(2) == 0 {
		return putting(m, e.stamp, string(key), make([]byte, 1+w.IntN(1<<w.IntN(13))), 0)
	}
	d := startOn(draft.New(), m, e.stamp, key)
	w.editList(d, key)
	commit, _ := d.Commit(nil, command.Op{Kind: command.KindDel, Key: key}.Append(nil), nil)
	return commit
}

// perhapsConditional makes a write rely on exactly what its records have paid, or on a byte more.
// So a price that has fallen refuses a command that ran, and one that has risen runs a command that was refused.
func (w *world) perhapsConditional(m *Machine, c command.Command, stamp command.Time) command.Command {
	if c.IsRead() || w.IntN(2) == 0 {
		return c
	}
	var conditions claim.Conditions
	records := slices.DeleteFunc(m.finder.Find(nil, c, stamp), func(f room.Found) bool { return f.Unnumbered })
	for i, f := range records {
		conditions.Rely(i, int64(f.PaidBytes)+record.OneIf(w.IntN(4*len(records)) == 0))
	}
	if w.IntN(8) == 0 {
		conditions.Before = w.stamp()
	}
	return conditions.Wrap(nil, c)
}
