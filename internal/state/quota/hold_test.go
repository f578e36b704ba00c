package quota

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

func machineAfter(lines ...string) *Machine {
	m := NewMachine(capacity.Config{Chunks: 1})
	for _, line := range lines {
		apply(m, parse(line), epoch)
	}
	return m
}

func openHoldsOf(m *Machine, name string) uint32 {
	var c record.Cell
	m.store.Hash(&m.store.PartKey, record.SpaceKeys, []byte(name))
	m.txn.Peek(&c, &m.store.PartKey)
	return m.store.Holds.CountOpen(&c)
}

func TestATombstoneKeepsItsHoldsRoomAndThenGivesItBack(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 1})
	m.SetTenants(sharing(testShareBytes, "a:"))
	apply(m, parse("reserve a:k h 0 999999"), epoch)
	open, tenantsRoom := m.Footprint(), m.store.Census.Ledger.Used[0]
	apply(m, parse("settle a:k h 0"), epoch)
	if !m.Footprint().Within(open) || m.store.Census.Ledger.Used[0] != tenantsRoom {
		t.Errorf("settling took the room from %v to %v, and the tenant's from %v to %v", open, m.Footprint(), tenantsRoom, m.store.Census.Ledger.Used[0])
	}
	apply(m, parse("del a:k"), epoch)
	for i, clock := range []command.Time{epoch + record.TombstoneLife - 1, epoch + record.TombstoneLife} {
		m.Barrier(clock)
		m.SweepAll()
		if records, kept := m.store.Records(), i == 0; (records == 1) != kept || (m.store.Census.Ledger.Used[0] != price.Footprint{}) != kept {
			t.Errorf("%d ns after the settling there are %d records, and the tenant pays for %v", clock-epoch, records, m.store.Census.Ledger.Used[0])
		}
	}
}

// However late the agreed clock is, the last try that can have come before the settling finds the tombstone or does not run.
func TestNoTryFallsBetweenATombstoneAndItsGrace(t *testing.T) {
	for clockMs := int64(0); clockMs < 12_000; clockMs += 250 {
		m := machineAfter("set k 100", "reserve k h 60 999999", "settle k h 10")
		m.Barrier(at(clockMs))
		m.SweepAll()
		if reply := apply(m, parse("reserve k h 60 999999"), epoch+command.Grace+record.ClockAge); reply.Code() == 0 {
			t.Errorf("with the agreed clock at %d ms it gets %v", clockMs, reply)
		}
	}
}

func TestTheRefusalOfALateTryIsWithinItsEstimates(t *testing.T) {
	const reserve = "reserve k h 1 1000"
	for _, line := range []string{reserve, "all " + reserve, "multi " + reserve, "once id 1000 add k 1"} {
		m, c := NewMachine(capacity.Config{Chunks: 1}), parse("0#1/0 "+line)
		m.Barrier(at(6000))
		before := m.Footprint()
		reply := apply(m, c, epoch)
		if !reply.IsHeldUp() || len(reply) > price.MaxReplyBytes(unnumbered(c).Decoded().Parts) || !m.Footprint().Within(before.Plus(maxGrowth(c))) {
			t.Errorf("%s gets %d bytes, where %d are allowed for: %v", line, len(reply), price.MaxReplyBytes(unnumbered(c).Decoded().Parts), reply)
		}
	}
}

func TestADraftSeesATombstone(t *testing.T) {
	m, reserve := machineAfter("set k 100"), parse("reserve k h 60 999999")
	stranded, _ := drafted(draftOf(m, at(100), reserve), reserve)
	for _, line := range []string{"reserve k h 60 999999", "settle k h 0"} {
		apply(m, parse(line), epoch)
	}
	if reply := apply(m, stranded, at(100)); !reply.NeedsRunner() {
		t.Errorf("a commit that was drafted before the hold was opened and released gets %v", reply)
	}
	commit, reply := drafted(draftOf(m, at(200), reserve), reserve)
	if reply.String() != txn.AppendClosedHold(nil).String() || apply(m, commit, at(200)).NeedsRunner() {
		t.Errorf("the next draft answers %v, or its commit fails", reply)
	}
}

// In each case the balance stays as the draft found it.
func TestACommitFailsIfItsKeyHasOtherHolds(t *testing.T) {
	for before, meanwhile := range map[string]string{
		"set k 100":                             "multi reserve k h 60 9000; add k 60",
		"multi set k 100; reserve k h 60 9000":  "settle k h 60",
		"multi set k 100; reserve k h 0 999999": "reserve k i 0 9000",
	} {
		m := machineAfter(before)
		commit := putting(m, at(100), "k", []byte("text"), 0)
		apply(m, parse(meanwhile), epoch)
		if reply := apply(m, commit, at(100)); !reply.NeedsRunner() {
			t.Errorf("after %s, and then %s, the commit gets %v", before, meanwhile, reply)
		}
	}
}

func TestADraftKnowsWhenTheLastHoldIsGone(t *testing.T) {
	const holds = 40
	m := machineAfter("set k 100", "reserve k lapses 1 50")
	var settles []command.Command
	for i := range holds {
		apply(m, parse(fmt.Sprint("reserve k ", i, i%2, 1000+i%7)), epoch)
		settles = append(settles, parse(fmt.Sprint("settle k ", i, 0)))
	}
	all := groupOf(command.KindMulti, settles...)
	d := draftOf(m, at(100), all)
	d.Start(eval.ReadsOf(all), 0)
	for i, settle := range settles {
		if d.Apply(nil, settle); d.HasOpenHolds([]byte("k")) != (i < holds-1) {
			t.Fatalf("after %d of %d are settled, the draft is wrong about the rest", i+1, holds)
		}
	}
	if commit, _ := d.Commit(nil, all, nil); apply(m, commit, at(100)).NeedsRunner() {
		t.Error("its commit fails")
	}
}

func TestTheCommitOfARepeatedAllNeedsNoRoom(t *testing.T) {
	const all = "all reserve k h 60 999999, window w 1 5 10, take t 1 5 10"
	m, c := machineAfter("set k 100", all), parse(all)
	m.Barrier(at(1000))
	m.SweepAll() // the window and the bucket are gone
	commit, reply := drafted(draftOf(m, at(1000), c), c)
	if need := m.finder.Find(nil, commit, at(1000)).Greatest(); need != store.NeedNothing || reply.String() != "[1 [1 40] [1 5 0 10] [1 5 0 0]]" {
		t.Errorf("it needs %d, and answers %v", need, reply)
	}
}

func TestACommitOfFormat7FailsInFormat8(t *testing.T) {
	for _, line := range []string{"reserve k h 99 9000", "throttle t 1 5 1000 4"} {
		for _, f := range []format.Number{format.First, format.Eight} {
			m, c := machineAfter("set k 100", "reserve k h 1 9000"), parse(line)
			m.SetFormat(format.First)
			d := draftOf(m, at(100), c)
			commit, _ := drafted(d, c)
			m.SetFormat(f)
			if reply := apply(m, commit, at(100)); reply.NeedsRunner() != (f == format.Eight) || d.HasOpenHolds([]byte("k")) {
				t.Errorf("in format %d the commit of %s gets %v", f, line, reply)
			}
		}
	}
}

func TestARaisedThrottleLocksNobodyOut(t *testing.T) {
	m := machineAfter("throttle ann 3 20 86400000 19")
	if reply := apply(m, parse("throttle ann 1 2000 86400000 19"), epoch); reply.String() != "[0 20 16 -1 173]" {
		t.Errorf("with 3 of 20 tokens used, a hundred times the rate gives %v", reply)
	}
}
