package follow

import (
	"reflect"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

var waits = timeouts.Defaults(0)

func TestMessagesSurviveTheWire(t *testing.T) {
	report := &Report{Identity{"standby0:7000", 1}, 2, 3, health.Behind, 8, true, 1, time.Minute, asking{4, 5}}
	bulletin := Bulletin{
		Epoch: 2, ID: 1, Voters: roster.Of(2, []string{"voter0:7000"}), Member: true, Coordinator: true, Merging: true, Base: 6, Time: 7, Offer: catchup.Offer{LogEnd: 8},
		Room: price.Footprint{MemoryBytes: 9, SnapshotBytes: 10}, Checkpoints: []checkpoint.Name{{ID: 11, Digest: 12}},
	}.Answering(report)
	var w wire.Writer
	report.Write(&w)
	bulletin.Write(&w)
	r := wire.NewReader(w)
	if m, b := ReadReport(r), ReadBulletin(r); r.End() != nil || *m != *report || !reflect.DeepEqual(b, bulletin) {
		t.Errorf("read %+v and %+v: %v", m, b, r.End())
	}
}

func TestAnAddressThatATerminalWouldObeyIsRefused(t *testing.T) {
	var w wire.Writer
	(&Report{Identity: Identity{Address: "a\x1b[2J:1"}}).Write(&w)
	r := wire.NewReader(w)
	if ReadReport(r); r.End() == nil {
		t.Error("it was read")
	}
}

func TestAFollowerThatIsFarBehindKeepsFewMarksAndNeverUnderstatesItsLag(t *testing.T) {
	w := NewWatch(waits, 1)
	const rounds = 20 * maxMarks
	for base := uint64(1); base <= rounds; base++ {
		now := time.Duration(base) * waits.Heartbeat
		w.Hear(now, 0, Bulletin{Member: true, Serving: true, Base: base}.Answering(w.Ask(now, Report{})))
	}
	if len(w.marks) > maxMarks {
		t.Errorf("it keeps %d marks", len(w.marks))
	}
	for base := uint64(1); base <= rounds; base++ {
		w.Reach(base)
		if at, _ := w.CurrentAt(); at > time.Duration(base)*waits.Heartbeat {
			t.Fatalf("at base %d it says that it was current at %v", base, at)
		}
	}
	if !w.KeepsUp(rounds * waits.Heartbeat) {
		t.Error("it is level, and does not say so")
	}
}

func TestFollowersCannotKeepTheVotersMerging(t *testing.T) {
	const mergeTakes = 5 * time.Second
	r := Roll{Waits: waits}
	var mergingUntil time.Duration
	granted := 0
	for now := time.Minute; now < 10*time.Minute; now += waits.Heartbeat {
		if r.Hear(now, 0, &Report{WantsCheckpoint: true}); !r.GrantCheckpoint(now, now < mergingUntil) {
			continue
		}
		if rest := now - mergingUntil; rest < waits.Stuck()-waits.Heartbeat {
			t.Fatalf("it rested for %v", rest)
		}
		granted, mergingUntil = granted+1, now+mergeTakes
	}
	if granted < 2 {
		t.Errorf("it granted %d checkpoints", granted)
	}
}
