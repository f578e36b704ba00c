package quota

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
)

// FuzzCommand checks that Validate is total, and that whatever it accepts is
// safe for everything that trusts it.
func FuzzCommand(f *testing.F) {
	w := newWorld(1)
	for i := range 60 {
		f.Add([]byte(w.command()), uint64(i), int64(w.stamp()))
		if c := w.command(); len(eval.ReadsOf(c)) > 0 {
			commit, _ := drafted(draftOf(NewMachine(worldConfig), epoch, c), c)
			f.Add([]byte(commit), uint64(i), int64(w.stamp()))
		}
	}
	f.Add([]byte(putting(NewMachine(worldConfig), epoch, "other", []byte("text"), 0)), uint64(0), int64(epoch))
	f.Fuzz(func(t *testing.T, input []byte, seed uint64, stamp int64) {
		c := command.Command(input)
		touches, err := c.ValidTouches(nil)
		// Commits are only for the log, and calls only for clients.
		forLog, forClients := err == nil, c.Validate() == nil
		if c.Op(); (forLog && !c.IsCommit()) != (forClients && !c.HasCall()) || err == nil && !reflect.DeepEqual(touches, c.Touches(nil)) {
			t.Fatalf("%v: ValidTouches gave %v, %v", c, touches, err)
		}
		if err != nil {
			return
		}
		_, _ = c.String(), maxGrowth(c)
		w, m := newWorld(seed), NewMachine(worldConfig)
		for range 10 {
			w.event().applyTo(m)
		}
		before := digests(t, snapshot(m))
		m.finder.Find(nil, c, epoch)
		if reply := apply(m, c, command.Time(stamp)); !reply.Valid() || reply.IsAgain() && c.Mode() == command.ModeWrite {
			t.Fatalf("%v replied %v", c, reply)
		}
		after := snapshot(m)
		if c.Mode() == command.ModeRead && !slices.Equal(before, digests(t, after)) {
			t.Fatalf("%v changed the state", c)
		}
		if again := snapshot(restore(t, worldConfig, after)); !slices.Equal(digests(t, after), digests(t, again)) {
			t.Fatalf("after %v, saved %v and loaded %v", c, entries(after), entries(again))
		}
	})
}

// FuzzChunk checks that no bytes can crash a loader, or the machine that it fills.
func FuzzChunk(f *testing.F) {
	config := worldConfig
	config.Chunks = 1
	for seed := range worldSeeds(30) {
		w, m := newWorld(seed), NewMachine(config)
		for range 20 {
			w.event().applyTo(m)
		}
		s := snapshot(m)
		f.Add(s.chunks[0], s.chunks[1], int64(s.at.Clock), seed)
	}
	f.Fuzz(func(t *testing.T, owners, dependents []byte, clock int64, seed uint64) {
		chunks := [][]byte{owners, dependents}
		for i, chunk := range chunks {
			if entry.Read(chunk, func(*entry.Entry) error { return nil }) != nil {
				return
			}
			chunks[i] = distinct(chunk)
		}
		w, m, s := newWorld(seed), NewMachine(config), sift(entry.Moment{Clock: min(max(command.Time(clock), 0), command.LatestStamp)}, chunks)
		if m.Resume(s.at); m.Load(0, s.chunks[0]) != nil || m.Load(1, s.chunks[1]) != nil || m.Loaded() != nil {
			return
		}
		for range 40 {
			w.event().applyTo(m)
			m.Sweep()
		}
		snapshot(m)
	})
}

// distinct keeps the first entry of each name, as a fold does.
func distinct(entries []byte) (kept []byte) {
	for seen := map[string]bool{}; len(entries) > 0; {
		name, _, rest := entry.Cut(entries)
		if !seen[string(name)] {
			seen[string(name)], kept = true, append(kept, entries[:len(entries)-len(rest)]...)
		}
		entries = rest
	}
	return kept
}

func TestACommandCutShortOrPaddedIsInvalid(t *testing.T) {
	w := newWorld(2)
	for range 500 {
		c := w.command()
		for cut := range c {
			if c[:cut].Validate() == nil {
				t.Fatalf("the first %d bytes of %v are valid", cut, c)
			}
		}
		if append(slices.Clone(c), 0).Validate() == nil {
			t.Fatalf("%v is valid with a byte after it", c)
		}
	}
	// Padding would make a debit of 1 end in zero, and so pass for a read.
	if (command.Command{byte(command.KindDebit), 1, 'k', 0x82, 0}).Validate() == nil {
		t.Error("a padded number is valid")
	}
}

func TestTheLargestCommandsRunAndAreSaved(t *testing.T) {
	name := strings.Repeat("n", command.MaxKeyBytes)
	var checks []string
	for i := range command.MaxChecks {
		checks = append(checks, "take "+name[i:]+" 4000000000000000000 9000000000000000000 3162240000000")
	}
	m := NewMachine(worldConfig)
	for _, line := range []string{"reserve " + name[1:] + "k " + name + " 0 5", "once " + name + " 5 all " + strings.Join(checks, ", ")} {
		c := parse(line)
		if err := c.Validate(); err != nil {
			t.Fatal(err)
		}
		first := apply(m, c, epoch)
		if m = restore(t, worldConfig, snapshot(m)); first.Code() != 0 || !bytes.Equal(first, apply(m, c, epoch)) {
			t.Errorf("the reply %v did not survive a restart", first)
		}
	}
	for _, line := range []string{"get x" + name, "all debit k 1, " + strings.Join(checks, ", "), "mget" + strings.Repeat(" k", command.MaxOps+1), "mget" + strings.Repeat(" "+name, 128)} {
		if parse(line).Validate() == nil {
			t.Errorf("%.30s... is valid", line)
		}
	}
}

func TestAccess(t *testing.T) {
	for want, lines := range map[command.Access]string{
		command.AccessRead:  "get k|debit k 0|ttl k|exists k",
		command.AccessSpend: "debit k 1|add k -1|incrby k -1|settle k h 0|window k 1 5 10 refund|take k 0 5 10|0#1/0 reserve k h 1 5",
		command.AccessAdmin: "add k 1|incrby k 1|debit k 1 refund|set k 0|expire k 5|getdel k|del k|persist k",
	} {
		for line := range strings.SplitSeq(lines, "|") {
			if op, single := parse(line).Op(); !single || op.Access() != want {
				t.Errorf("%s needs access %d, want %d", line, op.Access(), want)
			}
		}
	}
}
