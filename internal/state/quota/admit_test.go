package quota

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
)

// leastConfig is about what the least bounds of a replica leave to the machine.
var leastConfig = capacity.Config{Chunks: 4, MaxMemoryBytes: 64 << 20, MaxSnapshotBytes: 5 << 20}

// lanes is five proposers that see one state, and none of each other's commands in flight.
type lanes struct {
	m          *Machine
	now        command.Time
	admissions []*room.Admission
	flying     []proposed
	// position is that of the last batch in any lane.
	position uint64
	// What those that are cutOff have in flight stays there.
	cutOff []int
}

type proposed struct {
	lane      int
	command   command.Command
	stamp     command.Time
	allotment *room.Allotment
	position  uint64
}

func newLanes(config capacity.Config) *lanes {
	l := &lanes{m: NewMachine(config), now: epoch}
	for lane := range 5 {
		l.admissions = append(l.admissions, l.m.NewAdmission(lane, 5))
	}
	return l
}

func (l *lanes) offer(lane int, c command.Command) room.Decision {
	if _, err := c.ValidTouches(nil); err != nil {
		panic(err)
	}
	a, allotment := l.admissions[lane], new(room.Allotment)
	d := decide(a, l.m, c, allotment, l.now)
	l.send(lane, d.Propose, allotment)
	return d
}

// send proposes a command, unless it is nil, in a batch of its own.
func (l *lanes) send(lane int, c command.Command, allotment *room.Allotment) {
	if c != nil {
		l.position++
		l.flying = append(l.flying, proposed{lane, slices.Clone(c), l.now, allotment, l.position})
		l.admissions[lane].Accounts().Proposed(l.position)
	}
}

// offerAgain is for a command whose wait is over.
func (l *lanes) offerAgain(lane int, c command.Command, ticket room.Ticket) room.Decision {
	a, allotment := l.admissions[lane], new(room.Allotment)
	a.Begin(allotment, l.now, l.m.Summary())
	d := a.AdmitFound(c.Decoded(), l.m.finder.Find(nil, c, l.now), ticket)
	a.End()
	a.Withdraw(ticket)
	l.send(lane, d.Propose, allotment)
	return d
}

// offerPatiently lets a command wait for a claim. All that is in flight lands meanwhile.
func (l *lanes) offerPatiently(lane int, c command.Command) room.Decision {
	d := l.offer(lane, c)
	if !d.NeedsClaim {
		return d
	}
	wait := l.admissions[lane].Wait()
	for rounds := 0; rounds < 5 && !l.book(lane).IsOver(wait); rounds++ {
		l.land()
	}
	return l.offerAgain(lane, c, room.Ticket{Wait: wait})
}

func (l *lanes) book(lane int) *claim.Book {
	summary := l.m.Summary()
	return l.admissions[lane].Book(&summary, l.now)
}

// settle applies a command, and tells its proposer.
func (l *lanes) settle(p proposed) command.Reply {
	reply := apply(l.m, p.command, p.stamp)
	l.admissions[p.lane].Release(p.allotment)
	l.admissions[p.lane].Accounts().Settled(p.position)
	return reply
}

// settleClaims lets each proposer that is not cut off change its claims once.
func (l *lanes) settleClaims() {
	for lane, a := range l.admissions {
		if summary := l.m.Summary(); slices.Contains(l.cutOff, lane) || !a.MayClaim(&summary) {
			continue
		}
		if list := l.book(lane).Plan(0); list != nil {
			l.position++
			a.Accounts().Proposed(l.position)
			l.settle(proposed{lane, list.Command(), l.now, new(room.Allotment), l.position})
			l.now += 100 * command.Millisecond / 1000
		}
	}
}

// flood offers commands to every lane until it takes no more, and counts those admitted.
func (l *lanes) flood(next func() command.Command) (admitted int) {
	for lane := range l.admissions {
		for range 2000 {
			c := next()
			d := l.offer(lane, c)
			if d.NeedsClaim && admitted == 0 {
				d = l.offerPatiently(lane, c)
			}
			if d.Propose == nil || d.Refusal != nil {
				break
			}
			admitted++
		}
	}
	return admitted
}

// land applies all that is in flight, and returns the last reply.
func (l *lanes) land() (last command.Reply) {
	l.flying = slices.DeleteFunc(l.flying, func(p proposed) bool {
		if slices.Contains(l.cutOff, p.lane) {
			return false
		}
		last = l.settle(p)
		return true
	})
	l.settleClaims()
	return last
}

func (l *lanes) do(c command.Command) command.Reply {
	d := l.offerPatiently(0, c)
	if reply := l.land(); d.Refusal == nil {
		return reply
	}
	return d.Refusal
}

func admits(m *Machine, c command.Command) bool {
	return decide(m.NewAdmission(0, 1), m, c, new(room.Allotment), m.txn.Stamp).Refusal == nil
}

// decide consults the machine only if it must, as a replica does.
func decide(a *room.Admission, m *Machine, c command.Command, allotment *room.Allotment, stamp command.Time) room.Decision {
	a.Begin(allotment, stamp, m.Summary())
	defer a.End()
	decoded := c.Decoded()
	if d := a.Admit(decoded); !d.Unsure {
		return d
	}
	a.Consult(m.Finder())
	return a.Admit(decoded)
}

func (l *lanes) refusesNewSessions() bool { return l.admissions[0].RefusesNewSessions(l.m.Summary()) }

// numbered is AppendNumbered for a client that numbers its reads too.
func numbered(c command.Command, id command.SessionID, number, acked uint64) command.Command {
	return append(command.Numbering{Session: id, Number: number, Acked: acked}.Append(nil), c...)
}

// longReply is a short write with a reply of about 58 bytes a part, if w is a window.
func longReply(parts int, salt uint64) command.Command {
	gets := slices.Repeat([]command.Command{parse("get w")}, parts-1)
	return groupOf(command.KindMulti, append(gets, parse(fmt.Sprintf("debit missing%d 1", salt)))...)
}

// attacks give a hostile owner's i-th command.
var attacks = map[string]func(o command.Owner, i uint64) command.Command{
	"one number for long replies": func(o command.Owner, i uint64) command.Command {
		return numbered(longReply(command.MaxOps, i), o.NewSessionID(epoch, 1), 1, 0)
	},
	"one number for short replies": func(o command.Owner, i uint64) command.Command {
		return numbered(parse(fmt.Sprint("debit k ", i)), o.NewSessionID(epoch, 1), 1, 0)
	},
	"long replies that are never acknowledged": func(o command.Owner, i uint64) command.Command {
		return numbered(longReply(1+int(i*37%command.MaxOps), 0), o.NewSessionID(epoch, 1), i, 0)
	},
	"long replies that are acknowledged at once": func(o command.Owner, i uint64) command.Command {
		return numbered(longReply(100, 0), o.NewSessionID(epoch, 1), i, i-1)
	},
	"repeated ids with long replies": func(o command.Owner, i uint64) command.Command {
		repeat := onceOf("id", 1e6, groupOf(command.KindAll, slices.Repeat([]command.Command{parse("window w 0 9223372036854775807 999999")}, command.MaxChecks)...))
		return numbered(groupOf(command.KindMulti, slices.Repeat([]command.Command{repeat}, 4)...), o.NewSessionID(epoch, 1), i, 0)
	},
	"a page for each number": func(o command.Owner, i uint64) command.Command {
		return numbered(parse("debit k 1"), o.NewSessionID(epoch, i%2000), 16*i, 16*i-1)
	},
	"a session for each command": func(o command.Owner, i uint64) command.Command {
		return numbered(parse("debit k 1"), o.NewSessionID(epoch, i), 1, 0)
	},
}

func TestHostileOwnersLeaveRoomForOthers(t *testing.T) {
	t.Parallel()
	for name, attack := range attacks {
		t.Run(name, func(t *testing.T) {
			l, i := newLanes(leastConfig), uint64(0)
			l.do(parse("multi window w 1 5 999999; set k 1000000"))
			polite := command.OwnerOf("polite")
			for hostile, owner := range []command.Owner{command.OwnerOf("mallory"), command.Nobody, command.OwnerOf("trudy")} {
				for round := 0; l.flood(func() command.Command { i++; return attack(owner, i) }) > 0; round++ {
					c := numbered(parse("add k 1"), polite.NewSessionID(epoch, uint64(hostile)), i, i-1)
					if round%8 == 0 && l.offer(round%5, c).Refusal != nil {
						t.Fatalf("a polite command was refused, with sessions at %.2f", l.m.SessionsFullness())
					}
					if l.land(); round > 1000 {
						t.Fatal("the attack is never refused")
					}
				}
				l.land()
				if taken := l.m.sessions.ByOwner[owner]; taken != nil && taken.PartOf(l.m.store.Limits.Sessions) > 0.5 {
					t.Fatalf("one owner takes %+v of %+v", taken, l.m.store.Limits.Sessions)
				}
				newcomer := numbered(parse("add k 1"), command.OwnerOf(fmt.Sprint("new", hostile)).NewSessionID(epoch, 1), 1, 0)
				if reply := l.do(newcomer); reply.String() != "OK" || l.refusesNewSessions() {
					t.Fatalf("after %d hostile owners, a newcomer gets %v", hostile+1, reply)
				}
			}
			for _, s := range l.m.sessions.ByID {
				for _, p := range s.Pages {
					if p.Count > 5*room.MaxPageOutcomes {
						t.Fatalf("a page has %d outcomes", p.Count)
					}
				}
			}
			if bytes := snapshotBytes(l.m); bytes > l.m.store.Limits.Sessions.SnapshotBytes {
				t.Errorf("the snapshot has %d bytes", bytes)
			}
			l.m.Barrier(epoch + 2*command.Time(command.DefaultSessionHorizon))
			if sweepAll(l.m); l.m.sessions.Footprint != (price.Footprint{}) || len(l.m.sessions.ByOwner) > 0 {
				t.Errorf("ended sessions still take %+v", l.m.sessions.Footprint)
			}
			if a := l.admissions[0]; a.Records.Plus(a.Sessions) != (price.Footprint{}) || len(a.ByOwner)+len(a.ByPage) > 0 {
				t.Errorf("with nothing in flight, %+v", a)
			}
		})
	}
}

func TestEnoughOwnersCanFillTheSessionsButNotPassThem(t *testing.T) {
	l, i := newLanes(smallConfig), uint64(0)
	for owner := command.Owner(1); !l.refusesNewSessions(); owner++ {
		if l.flood(func() command.Command { i++; return attacks["a session for each command"](owner, i) }) == 0 {
			t.Fatal("a newcomer was refused, and RefusesNewSessions is false")
		}
		l.land()
	}
	if l.m.SessionsFullness() > 1 || !l.do(attacks["a session for each command"](command.Nobody, 1)).IsCrowded() {
		t.Errorf("sessions are at %.2f", l.m.SessionsFullness())
	}
}

// Four proposers are cut off with all that they may have unsettled. The fifth
// fills the records, and many users fill the sessions there.
func TestProposersThatAreCutOffCannotPassTheBound(t *testing.T) {
	const unsettledBytes = 120 << 10
	excess := func(keptBytes int64) int64 {
		config := smallConfig
		config.MaxSnapshotBytes, config.UnsettledBytes = config.MaxSnapshotBytes+keptBytes, keptBytes
		l, i := newLanes(config), 0
		next := func() command.Command {
			i++
			return numbered(parse(fmt.Sprintf("add %0200d 1", i)), command.Owner(i).NewSessionID(epoch, 1), 1, 0)
		}
		// Each claim ends at once, as when its proposer alone has learned the command.
		for lane := 1; lane < 5; lane++ {
			for bytes := 0; bytes < unsettledBytes/5; {
				d := l.offer(lane, unnumbered(next()))
				l.admissions[lane].Release(l.flying[len(l.flying)-1].allotment)
				bytes += d.GrowthBytes
			}
		}
		unseen := l.flying
		for l.flying = nil; l.do(next()).Code() == 0; {
		}
		for l.do(unnumbered(next())).Code() == 0 {
		}
		l.flying = unseen
		l.land()
		return l.m.Footprint().SnapshotBytes - config.MaxSnapshotBytes
	}
	if without, with := excess(0), excess(unsettledBytes); without <= 0 || with > 0 {
		t.Errorf("the bound is passed by %d bytes if nothing is kept for that, and otherwise by %d", without, with)
	}
}

func TestNoCommandGrowsTheMachineByMoreThanItsDecisionSays(t *testing.T) {
	for name, attack := range attacks {
		l := newLanes(leastConfig)
		l.do(parse("multi window w 1 5 999999; set k 1000000"))
		said, before := 0, l.m.Footprint()
		for i := range uint64(200) {
			said += l.offer(0, attack(command.Owner(1), 1+i)).GrowthBytes
			if l.land(); !l.m.Footprint().Minus(before).Within(price.Footprint{MemoryBytes: int64(said), SnapshotBytes: int64(said)}) {
				t.Fatalf("%s: it grew by %+v, and not by %d", name, l.m.Footprint().Minus(before), said)
			}
		}
	}
}

// An edge's clients share its sessions, and Go clients often share a user.
func TestShortCommandsOutlastTheirOwnersLongRepliesAndNewSessions(t *testing.T) {
	for _, name := range []string{"long replies that are acknowledged at once", "a session for each command"} {
		l, i, edge := newLanes(leastConfig), uint64(1), command.OwnerOf("edge")
		l.do(parse("window w 1 5 999999"))
		l.do(numbered(parse("add k 1"), edge.NewSessionID(epoch, 1<<30), 1, 0))
		for l.flood(func() command.Command { i++; return attacks[name](edge, i) }) > 0 {
			l.land()
		}
		for number := range uint64(100) {
			if reply := l.do(numbered(parse("add k 1"), edge.NewSessionID(epoch, 1<<30), 2+number, 0)); reply.Code() != 0 {
				t.Fatalf("after %s: %v", name, reply)
			}
		}
	}
}

func TestAnOwnerThatFilledItsShareCanEmptyIt(t *testing.T) {
	l, id, number := newLanes(leastConfig), command.OwnerOf("greedy").NewSessionID(epoch, 1), uint64(1)
	for ; !l.do(numbered(parse("incrby k 1"), id, number, 0)).IsCrowded(); number++ {
	}
	if reply := l.do(numbered(parse("incrby k 1"), id, 7, 0)); reply.String() != "7" || l.m.WantsBarrier() {
		t.Errorf("a copy of number 7 gets %v", reply)
	}
	next := numbered(parse("incrby k 1"), id, number, number-1)
	if reply := l.do(next); !reply.IsCrowded() || !l.m.WantsBarrier() {
		t.Fatalf("before a barrier: %v, and WantsBarrier is %v", reply, l.m.WantsBarrier())
	}
	l.m.Barrier(epoch)
	if reply := l.do(next); reply.String() != fmt.Sprint(number) || l.m.WantsBarrier() {
		t.Errorf("after a barrier: %v", reply)
	}
}

func TestAnAcknowledgementAloneFreesALongReply(t *testing.T) {
	l, id := newLanes(leastConfig), command.OwnerOf("silent").NewSessionID(epoch, 1)
	l.do(parse("window w 1 5 999999"))
	reply := l.do(numbered(longReply(100, 0), id, 1, 0))
	l.m.Barrier(epoch)
	before := l.m.Footprint().MemoryBytes
	l.do(command.Acknowledgement(id, 1))
	l.m.Barrier(epoch)
	for range leastConfig.Chunks {
		l.m.sweeper.SweepSessions()
	}
	if freed := before - l.m.Footprint().MemoryBytes; reply.Code() != 0 || freed < int64(len(reply)) {
		t.Errorf("%d bytes were freed, of a reply of %d", freed, len(reply))
	}
}

func TestTheLongestRepliesFitTheLeastBoundsOneAfterAnother(t *testing.T) {
	l, id := newLanes(leastConfig), command.OwnerOf("bulk").NewSessionID(epoch, 1)
	l.do(parse("window w 1 5 999999"))
	for number := uint64(1); number < 40; number++ {
		c := numbered(longReply(command.MaxOps, 0), id, number, number-1)
		reply := l.do(c)
		if reply.IsCrowded() {
			l.m.Barrier(epoch)
			reply = l.do(c)
		}
		if reply.Code() != 0 {
			t.Fatalf("number %d: %v", number, reply)
		}
	}
}

func TestReadsStoreNothing(t *testing.T) {
	l := newLanes(leastConfig)
	l.do(parse("set k 5"))
	before := l.m.Footprint()
	for want, c := range map[string]command.Command{
		"[]":                      groupOf(command.KindMulti),
		`["5" [1 5] ["5" nil] 1]`: parse("multi get k; debit k 0; mget k j; mexists k j"),
	} {
		if reply := l.do(numbered(c, command.NewSessionID(epoch, 1), 1, 0)); reply.String() != want || l.m.Footprint() != before {
			t.Errorf("%v gets %v, and leaves %d sessions", c, reply, l.m.Sessions())
		}
	}
	for _, line := range []string{"multi get k; debit k 1", "multi once id 5 get k", "multi take b 0 5 10", "multi del k; get k"} {
		if parse(line).IsRead() {
			t.Errorf("%s is taken for a read", line)
		}
	}
}

func freshWindows(r *rand.Rand) command.Command {
	checks := make([]command.Command, 16)
	for i := range checks {
		checks[i] = parse(fmt.Sprintf("window %0400d 1 10 99999999999", r.Uint64()))
	}
	return groupOf(command.KindAll, checks...)
}

func TestAnIDThatEndsInFlightCannotPassTheBound(t *testing.T) {
	l, r := newLanes(leastConfig), rand.New(rand.NewPCG(1, 1))
	// These ids remember a refusal, so their commands would make keys if they ran again.
	var repeats []command.Command
	for i := range 500 {
		refused := append(command.AppendGroup(nil, command.KindAll, 17), freshWindows(r)[2:]...)
		repeats = append(repeats, onceOf(fmt.Sprint(i), int64(1+i)*1000, append(refused, parse("debit budget 1")...)))
		l.do(repeats[i])
	}
	l.do(parse("set budget 1000"))
	for l.flood(func() command.Command { return freshWindows(r) }) > 0 {
		l.land()
	}
	if reply := l.do(onceOf("0", 1, freshWindows(r))); reply.Code() != command.CodeOOM {
		t.Errorf("another command under a live id gets %v", reply)
	}
	if reply := l.do(repeats[0]); reply.Code() != 0 {
		t.Errorf("a repeat gets %v", reply)
	}
	l.now = at(1000)
	if reply := l.do(repeats[0]); reply.Code() != command.CodeOOM {
		t.Errorf("a repeat whose id has ended by its stamp gets %v", reply)
	}
	for i, repeat := range repeats {
		l.now = at(int64(1+i)*1000 - 1)
		l.offer(i%5, repeat)
		l.m.Barrier(l.now + command.Millisecond)
		l.land()
	}
	if records := l.m.store.RecordsFootprint(); !records.Plus(l.m.store.Limits.Sessions).Within(price.Footprint{MemoryBytes: leastConfig.MaxMemoryBytes, SnapshotBytes: leastConfig.MaxSnapshotBytes}) {
		t.Errorf("the records take %+v", records)
	}
	if reply := l.do(parse("debit budget 1")); reply.Code() != 0 {
		t.Errorf("an existing key gets %v", reply)
	}
}

func TestACommandTooLargeForItsLaneMakesNothingNew(t *testing.T) {
	l, parts := newLanes(smallConfig), make([]command.Command, 100)
	for i := range parts {
		parts[i] = parse(fmt.Sprintf("set %0100d 1", i))
	}
	large := groupOf(command.KindMSet, parts...)
	if reply := l.do(large); reply.Code() != command.CodeOOM {
		t.Errorf("on new keys: %v", reply)
	}
	for _, part := range parts {
		l.do(part)
	}
	l.offer(0, parts[0])
	if d := l.offer(0, large); d.Propose != nil || d.Refusal != nil {
		t.Errorf("beside another command: %+v", d)
	}
	if l.land(); l.do(large).String() != "OK" {
		t.Error("it does not run alone on existing keys")
	}
}

// BenchmarkAdmit is a proposer's work for an edge's debit.
func BenchmarkAdmit(b *testing.B) {
	m, id := NewMachine(capacity.Config{Chunks: 1, MaxMemoryBytes: 1 << 30}), command.OwnerOf("edge").NewSessionID(epoch, 1)
	a, batch := m.NewAdmission(0, 5), make([]command.Command, 64)
	for i := range batch {
		batch[i] = numbered(command.Op{Kind: command.KindDebit, Key: benchKey(i), N: 1}.Append(nil), id, uint64(1e6+i), 1e6-1)
	}
	var allotment room.Allotment
	for i := 0; i < b.N; i += len(batch) {
		a.Begin(&allotment, epoch, m.Summary())
		for _, c := range batch {
			a.Admit(c.Decoded())
		}
		a.End()
		a.Release(&allotment)
	}
}

// A command whose link broke keeps its number, and no reply behind it can be acknowledged.
func TestTheCommandThatASessionWaitsForFindsRoom(t *testing.T) {
	l, id := newLanes(leastConfig), command.OwnerOf("edge").NewSessionID(epoch, 1)
	l.do(parse("multi window w 1 5 999999; set k 1000000"))
	send := func(number uint64) command.Reply { return l.do(numbered(longReply(200, number), id, number, 0)) }
	for number := uint64(3); !send(number).IsCrowded(); number++ {
	}
	if second, first := send(2), send(1); !second.IsCrowded() || first.IsCrowded() {
		t.Errorf("the second is refused: %v; the first: %v", second.IsCrowded(), first.IsCrowded())
	}
}
