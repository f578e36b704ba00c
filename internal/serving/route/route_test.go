package route

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// keys are in the first, second and last third of the slots.
var keys = []string{"b", "c", "a"}

// world is a router and three groups of one replica each, on a made-up clock.
type world struct {
	t       *testing.T
	now     time.Duration
	router  *Router
	groups  []*fakeGroup
	source  Source
	terms   submit.Terms
	replies []string // by tag
}

type fakeGroup struct {
	*Group
	store     *submittest.Backend
	ownership *slot.Ownership
	skew      time.Duration
	// name, if set, is that of a cluster which was restored.
	name      uint64
	format    format.Number
	plansHash uint64
	elections time.Duration
	// ignores, if set, picks the commands that get no reply. perStep, if set, is how many get one in a millisecond.
	ignores func(command.Command) bool
	perStep int
	// refuses, if set, may return a refusal.
	refuses func(command.Command) command.Reply
	// trip, if set, is how long it takes to read a pack.
	trip     time.Duration
	onTheWay []travelling
	unread   submit.Pack
	pinged   bool
}

type travelling struct {
	commands submit.Pack
	dueAt    time.Duration
}

var zero = time.Unix(1_800_000_000, 0)

func newWorld(t *testing.T, store string) *world {
	w := &world{t: t}
	var groups []*Group
	for i := range keys {
		g := &fakeGroup{Group: NewGroup(fmt.Sprint("group ", i), session.Config{Replicas: 1, Seed: [32]byte{byte(i)}})}
		g.store = submittest.New(submittest.Options{Now: func() time.Time { return zero.Add(w.now + g.skew) }})
		g.ownership, _ = slot.NewOwnership(slot.Store{Name: "ours"}, slot.Part(i, len(keys)))
		w.groups, groups = append(w.groups, g), append(groups, g.Group)
	}
	w.router = New(groups, store)
	w.source.Deliver = func(replies submit.Pack) {
		for tag, reply, rest, ok := replies.Next(); ok; tag, reply, rest, ok = rest.Next() {
			if w.replies[tag] != "" {
				t.Errorf("tag %d got a second reply", tag)
			}
			w.replies[tag] = command.Reply(reply).String()
		}
	}
	return w
}

func (g *fakeGroup) pong() session.Pong {
	return session.Pong{Clock: g.store.Now(), Ready: true, Cluster: cmp.Or(g.name, g.firstName, uint64(1+g.index)), Format: cmp.Or(g.format, format.First), Plans: g.plansHash, Election: g.elections,
		Original: g.name == 0 && g.format >= format.Eleven}
}

func (w *world) connect(groups ...int) *world {
	for _, i := range groups {
		g := w.groups[i]
		g.LinkUp(w.now, 0, g.pong(), g.ownership)
	}
	w.run(5 * time.Millisecond)
	return w
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.router.Flush(w.now, func(i int, out *session.Effects) {
			g := w.groups[i]
			g.pinged = len(out.Pings)+len(out.Questions) > 0
			for _, send := range out.Sends {
				g.onTheWay = append(g.onTheWay, travelling{slices.Clone(send.Commands), w.now + g.trip})
			}
		})
		w.now += time.Millisecond
		for _, g := range w.groups {
			g.answer(w.now)
		}
	}
}

func (g *fakeGroup) answer(now time.Duration) {
	for len(g.onTheWay) > 0 && g.onTheWay[0].dueAt <= now {
		g.unread = append(g.unread, g.onTheWay[0].commands...)
		g.onTheWay = g.onTheWay[1:]
	}
	if g.pinged {
		g.pinged = false
		g.Pong(now, 0, g.pong(), g.ownership)
	}
	if g.perStep > 0 {
		g.Input().HearQueued(0, time.Duration(g.unread.Count()/g.perStep)*time.Millisecond)
	}
	for done := 0; len(g.unread) > 0 && (g.perStep == 0 || done < g.perStep); done++ {
		tag, cmd, rest, _ := g.unread.Next()
		g.unread = rest
		if refusal := g.ownership.Refusal(cmd); refusal != nil {
			g.Input().Receive(now, 0, submit.Pack(nil).Append(tag, refusal))
		} else if g.refuses != nil && g.refuses(cmd) != nil {
			g.Input().Receive(now, 0, submit.Pack(nil).Append(tag, g.refuses(cmd)))
		} else if g.ignores == nil || !g.ignores(cmd) {
			g.Input().Receive(now, 0, submit.Pack(nil).Append(tag, g.store.Do(cmd)))
		}
	}
}

func (w *world) send(kind command.Kind, key string) (tag int) {
	return w.submit(command.Op{Kind: kind, Key: []byte(key), N: 1}.Append(nil))
}

func (w *world) submit(cmd command.Command) (tag int) {
	tag, w.replies = len(w.replies), append(w.replies, "")
	w.router.Submit(w.now, &w.source, submit.Pack(nil).Append(uint64(tag), cmd), w.terms)
	return tag
}

func (w *world) incr(group int) (tag int) { return w.send(command.KindIncrBy, keys[group]) }

// expect waits a moment. An empty start stands for no reply.
func (w *world) expect(tag int, start string) {
	w.t.Helper()
	if w.run(5 * time.Millisecond); !strings.HasPrefix(w.replies[tag], start) || start == "" && w.replies[tag] != "" {
		w.t.Errorf("at %v: got %q, want %q", w.now, w.replies[tag], start)
	}
}

func everything(command.Command) bool { return true }

func TestNothingRunsBeforeTheSetCanBeJudged(t *testing.T) {
	w := newWorld(t, "")
	w.groups[0].ownership.Name = "theirs"
	early := w.connect(0).incr(0)
	w.expect(early, "")
	w.connect(1).expect(early, "CLUSTERDOWN group 0 belongs to store theirs")
	if n, _ := w.groups[0].store.Keys(t.Context()); n > 0 {
		t.Error("it ran in the other store")
	}

	w = newWorld(t, "named").connect(0)
	w.expect(w.incr(0), "CLUSTERDOWN the groups belong to store ours, and not to named")
}

func TestAGroupThatIsNeverHeardFailsOnlyItsOwnKeys(t *testing.T) {
	w := newWorld(t, "").connect(1, 2)
	missing, served := w.incr(0), w.incr(1)
	w.run(timeouts.GroupDown + 2*timeouts.OutageLook)
	w.expect(missing, "TRYAGAIN")
	w.expect(served, "1")
	w.expect(w.connect(0).incr(0), "1")
}

func TestASilentGroupIsGivenUpAndFoundAgain(t *testing.T) {
	w := newWorld(t, "").connect(0, 1, 2)
	w.groups[1].ignores = everything
	sent, forget := w.incr(1), w.send(command.KindForget, "id")
	w.run(timeouts.GroupDown - 4*timeouts.OutageLook)
	w.expect(sent, "")
	w.run(5 * timeouts.OutageLook)
	w.expect(sent, "UNKNOWN")
	w.expect(forget, "UNKNOWN")
	for range 20 {
		w.expect(w.incr(1), "TRYAGAIN")
		w.expect(w.send(command.KindForget, "id"), "TRYAGAIN")
		w.run(777 * time.Millisecond)
	}
	w.expect(w.incr(2), "1")
	w.groups[1].ignores = nil
	w.run(time.Second)
	w.expect(w.incr(1), "1")
}

func TestAGroupWithSlowElectionsIsGivenTheirTime(t *testing.T) {
	w := newWorld(t, "")
	w.groups[1].elections, w.groups[1].ignores = time.Second, everything
	sent := w.connect(0, 1, 2).incr(1)
	w.run(1500 * time.Millisecond)
	w.groups[1].ignores = nil
	w.run(time.Second)
	w.expect(sent, "1")
}

func TestALoaderWaitsOutAStallButNotAnOutage(t *testing.T) {
	w := newWorld(t, "").connect(0, 1, 2)
	w.groups[1].ignores = everything
	w.terms.Patient = true
	for range 4 {
		w.incr(1)
		w.run(timeouts.GroupDown)
	}
	w.groups[1].ignores = nil
	w.run(2 * time.Second)
	if got := slices.Sorted(slices.Values(w.replies)); fmt.Sprint(got) != "[1 2 3 4]" {
		t.Fatalf("after a stall: %q", got)
	}

	w.groups[1].ignores = everything
	sent := w.incr(1)
	w.run(w.groups[1].client.Outage() + 2*timeouts.OutageLook)
	w.expect(sent, "UNKNOWN")
	w.expect(w.incr(1), "TRYAGAIN")
}

func TestAGatewayThatLookedDeepForAMomentIsNotHeldUp(t *testing.T) {
	w := newWorld(t, "").connect(0, 1, 2)
	w.groups[1].ignores, w.terms.Patient = everything, true
	sent := w.incr(1)
	w.run(2 * timeouts.GroupDown)
	w.terms.Patient = false
	w.expect(w.incr(0), "1")
	w.run(timeouts.OutageLook)
	w.expect(sent, "UNKNOWN")
	w.expect(w.incr(1), "TRYAGAIN")
}

func TestAGatewayWhoseBacklogGrowsDeepInAStallIsNotHeldUp(t *testing.T) {
	w := newWorld(t, "").connect(0, 1, 2)
	w.groups[1].ignores = everything
	w.incr(1)
	w.run(20 * time.Millisecond)
	w.terms.Patient = true
	sent := w.incr(1)
	w.run(timeouts.GroupDown + timeouts.OutageLook)
	w.expect(sent, "UNKNOWN")
	w.expect(w.incr(1), "TRYAGAIN")
}

func TestAPipelineThatBeginsInAStallIsOnlySlowed(t *testing.T) {
	w := newWorld(t, "").connect(0, 1, 2)
	w.groups[1].ignores = everything
	first := w.incr(1)
	w.terms.Patient = true
	w.incr(1)
	w.run(2 * timeouts.GroupDown)
	knownbug.Expect(t, "K30", "^UNKNOWN", func() error {
		if w.replies[first] != "" {
			return errors.New(w.replies[first])
		}
		return nil
	})
}

func TestAGroupThatSlowsDownHoldsUpNobody(t *testing.T) {
	w := newWorld(t, "").connect(0, 1, 2)
	w.groups[0].perStep, w.terms.Timeout = 10, 20*time.Millisecond
	const each = 8
	for ms := range 5000 {
		if ms == 1000 {
			w.groups[0].perStep = 2
		}
		for range each {
			w.incr(0)
		}
		w.run(time.Millisecond)
	}
	if ms := (len(w.replies) - slices.Index(w.replies, "")) / each; ms > 50 {
		t.Errorf("the oldest command has waited for %d ms", ms)
	}
}

func TestASlowCommandOrAPausedEdgeIsNoOutage(t *testing.T) {
	w := newWorld(t, "").connect(0, 1, 2)
	w.groups[0].ignores = func(cmd command.Command) bool { return !cmd.IsRead() }
	slow := w.incr(0)
	w.run(3 * time.Second)
	w.expect(slow, "")

	w.groups[1].ignores = everything
	waiting := w.incr(1)
	w.expect(waiting, "")
	w.now += time.Second
	w.expect(waiting, "")
}

func TestAnOverloadedGroupShedsOnlyItsOwnCommands(t *testing.T) {
	w := newWorld(t, "").connect(0, 1, 2)
	w.groups[0].perStep = 10
	var calm, flood []int
	for range 2000 {
		for range 30 {
			flood = append(flood, w.incr(0))
		}
		calm = append(calm, w.incr(1))
		w.run(time.Millisecond)
	}
	if !w.source.queue(0).Overloaded(time.Second) || w.source.Overloaded(w.router.View(), time.Second) {
		t.Error("the group must count as overloaded, and the connection must not")
	}
	if view := w.router.View(); !w.source.OverloadedFor(view, w.translate("INCR b"), time.Second) || w.source.OverloadedFor(view, w.translate("INCR c"), time.Second) {
		t.Error("only the commands for that group must count as overloaded")
	}
	for i, tag := range calm[:len(calm)-3] {
		if w.replies[tag] != fmt.Sprint(i+1) {
			t.Fatalf("the calm group's command %d got %q", i, w.replies[tag])
		}
	}
	for i, tag := range flood[:len(flood)-100*30] {
		if w.replies[tag] == "" {
			t.Fatalf("a command of the flood has held up its connection for %d ms", (len(flood)-i)/30)
		}
	}
}

func TestAGroupWithAWrongTimeDoesNotSetTheStores(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		w := newWorld(t, "")
		w.groups[0].skew = skew
		if off := w.connect(0, 1, 2).router.ClockAtZero(w.now).Sub(zero); off.Abs() > time.Second {
			t.Errorf("it is off by %v", off)
		}
	}
}

func TestACursorKeepsItsGroupAndItsPlace(t *testing.T) {
	const place, date = 1<<31 - 1, (1<<21 - 1) << 31
	for start, mark := range map[uint64]uint64{0: 1 << 52, command.FreshScan: command.FreshCursor | 1<<60} {
		cursor := start
		for want := range slot.MaxGroups {
			if group, inner := SplitCursor(cursor); group != want || inner != start {
				t.Fatalf("%x does not begin group %d", cursor, want)
			}
			cursor = NextCursor(cursor, mark|date|place, slot.MaxGroups)
			group, inner := SplitCursor(cursor)
			if group != want || inner&place != place || command.IsFresh(inner) != (start != 0) || start == 0 && uint64(float64(cursor)) != cursor {
				t.Fatalf("%x does not go on in group %d", cursor, want)
			}
			cursor = NextCursor(cursor, 0, slot.MaxGroups)
		}
		if cursor != 0 {
			t.Errorf("%x follows the last group", cursor)
		}
	}
}

func TestASlashEndsAGroup(t *testing.T) {
	for list, want := range map[string]string{"a,b": "[[a b]]", "a,b/c,d/e": "[[a b] [c d] [e]]", "a,/,b": "[[a] [b]]", "": "[]", "a/": "[]", "a//b": "[]"} {
		if groups, err := Groups(strings.Split(list, ",")); fmt.Sprint(groups) != want || (err != nil) != (want == "[]") {
			t.Errorf("%q: got %v, %v", list, groups, err)
		}
	}
}

func TestAWithdrawalNeedsOnlyItsOwnGroup(t *testing.T) {
	w := newWorld(t, "").connect(0, 1)
	w.run(untilDown)
	withdrawal := w.submit(command.AppendWithdrawal(nil, command.NewSessionID(command.Time(zero.UnixNano()), 1), 1, 0))
	w.run(5 * time.Millisecond)
	knownbug.Expect(t, "K42", "^TRYAGAIN", func() error {
		if w.replies[withdrawal] != command.Withdrawn.String() {
			return errors.New(w.replies[withdrawal])
		}
		return nil
	})
}

func TestAWithdrawalGetsTheOutcomeOfAnyGroup(t *testing.T) {
	w, id := newWorld(t, "").connect(0, 1, 2), command.NewSessionID(command.Time(zero.UnixNano()), 1)
	w.expect(w.submit(command.AppendNumbered(nil, command.Op{Kind: command.KindIncrBy, Key: []byte(keys[2]), N: 7}.Append(nil), id, 1, 0)), "7")
	w.expect(w.submit(command.AppendWithdrawal(nil, id, 1, 0)), "7")
}

func TestAGroupWhoseRoundTripJumpsIsSoonWaitedFor(t *testing.T) {
	w := newWorld(t, "").connect(0, 1, 2)
	const trip = 800 * time.Millisecond
	w.groups[1].trip = trip
	w.incr(1)
	w.run(3 * trip)
	for range 10 {
		sent := w.incr(1)
		w.run(trip + 200*time.Millisecond)
		if _, err := strconv.Atoi(w.replies[sent]); err != nil {
			t.Fatalf("at %v it got %q", w.now, w.replies[sent])
		}
	}
}

func TestAStallDoesNotLengthenTheWaitInTheNext(t *testing.T) {
	w := newWorld(t, "").connect(0, 1, 2)
	for range 3 {
		w.groups[1].perStep = -1
		sent := w.incr(1)
		w.run(timeouts.GroupDown + 2*timeouts.OutageLook)
		w.expect(sent, "UNKNOWN")
		w.run(time.Second)
		w.groups[1].perStep = 0
		w.run(100 * time.Millisecond)
	}
}
