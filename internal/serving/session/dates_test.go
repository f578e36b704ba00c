package session

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/account/accounttest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

func try() command.Command { return append(command.AppendOnce(nil, []byte("id"), 1000), add("k")...) }

// hearOfGain has a pong show the cluster's time to be further on than the last did.
func (s *script) hearOfGain(gain time.Duration) {
	s.now, s.leap = s.now+ms, s.leap+gain
	s.Pong(s.now, 0, Pong{Clock: epoch.Add(s.now + s.leap), Ready: true})
}

// wantDates checks the one command that leaves now.
func (s *script) wantDates(earliest, latest time.Duration) {
	s.Helper()
	s.flush()
	_, sent, _ := s.takeOne().command.Numbering()
	got := time.Unix(0, int64(sent.Arrival())).Sub(epoch)
	if got-sent.Doubt() != earliest || got != latest {
		s.Errorf("it is dated from %v to %v; want from %v to %v", got-sent.Doubt(), got, earliest, latest)
	}
}

func TestATryThatWaitsThroughAFreezeIsNotDatedAfterIt(t *testing.T) {
	const cameAt, frozen = 100 * ms, 1600 * ms
	for name, wait := range map[string]func(s *script, cmd command.Command){
		"in the queue": func(s *script, cmd command.Command) {
			s.Submit(s.now, &s.source, submit.Pack(nil).Append(1, cmd), submit.Terms{})
			s.hearOfGain(frozen)
		},
		"in the queue, and frozen twice": func(s *script, cmd command.Command) {
			s.Submit(s.now, &s.source, submit.Pack(nil).Append(1, cmd), submit.Terms{Timeout: 3 * time.Second})
			s.hearOfGain(frozen / 2)
			s.now += 2 * time.Second
			s.hearOfGain(frozen / 2)
		},
		"in a gate": func(s *script, cmd command.Command) {
			s.hearOfGain(frozen)
			s.now += ms
			s.Submit(s.now, &s.source, submit.Pack(nil).Append(1, cmd), submit.Terms{Age: s.now - cameAt})
		},
		"in its socket": func(s *script, cmd command.Command) {
			s.hearOfGain(frozen)
			s.now += ms
			cmd.Backdate(s.now - cameAt)
			s.Submit(s.now, &s.source, submit.Pack(nil).Append(1, cmd), submit.Terms{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, Config{Replicas: 1})
			s.wait(cameAt)
			wait(s, try())
			s.wantDates(cameAt, cameAt+frozen)
		})
	}
}

func TestATryWhoseDoubtSpansAFreezeIsNotDatedAfterIt(t *testing.T) {
	s, cmd := newScript(t, Config{Replicas: 1}), try()
	s.wait(100 * ms)
	s.hearOfGain(time.Second)
	s.now = 110 * ms
	cmd.AddDoubt(10 * ms) // a later packet has renewed its socket's date
	s.submit(cmd)
	s.wantDates(100*ms, 1110*ms)
}

func TestALeapCastsNoDoubtOnALaterTry(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	s.hearOfGain(time.Minute)
	s.now += ms
	s.submit(try())
	s.wantDates(s.now+time.Minute, s.now+time.Minute)
}

func TestJitterNeitherMovesADateNorCastsDoubtOnIt(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	s.wait(100 * ms)
	s.Submit(s.now, &s.source, submit.Pack(nil).Append(1, try()), submit.Terms{})
	for range 20 { // as from replicas whose clocks differ
		s.hearOfGain(10 * ms)
		s.links.all[0].distance.pinged(s.now)
		s.hearOfGain(-10 * ms)
	}
	s.hearOfGain(20 * ms)
	s.wantDates(100*ms, 100*ms)
}

func TestOldReadingsAreForgotten(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	for range 100 {
		s.now += time.Second
		s.hearOfGain(ms)
	}
	if len(s.clock.readings) > int(readingsKept/time.Second)+1 {
		t.Errorf("%d are kept", len(s.clock.readings))
	}
}

// The try leaves with the time from before the freeze, when its id may still have been alive.
func TestATryJustAfterAFreezeGetsNoReplyOfAnEndedID(t *testing.T) {
	script := command.Call{Program: []byte("return redis.call('th.Once', 'id', 1000, 'INCR', KEYS[1])")}.Append(nil, [][]byte{[]byte("k")})
	for _, cmd := range []command.Command{try(), script} {
		s := newScript(t, Config{Replicas: 1})
		s.wait(100 * ms)
		plain := s.submit(callOf(10))
		s.leap = time.Second
		tag := s.submit(cmd)
		s.wait(ms)
		for _, sent := range s.take() {
			s.reply(sent, ok)
		}
		s.wantAnswer(tag, command.CodeUnknown)
		s.wantAnswer(plain, ok.Code())

		tag = s.submit(cmd)
		s.reply(s.waitForOne(), ok)
		s.wantAnswer(tag, ok.Code())
	}
}

func TestALatePongIsNoLeap(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	s.LinkDown(s.now, 0)
	s.now = 500 * ms
	s.LinkUp(s.now, 0, Pong{Clock: epoch.Add(time.Hour), Ready: true}) // a greeting that was held up
	s.leap = time.Hour
	tag := s.submit(try())
	s.reply(s.waitForOne(), ok)
	s.wantAnswer(tag, ok.Code())
}

// With a ping always unanswered, each pong's delay is still known well enough.
func TestAFreezeIsSeenOverALongAndBusyLink(t *testing.T) {
	const gap, oneWay = 10 * ms, 25 * ms
	s := newScript(t, Config{Replicas: 1})
	s.frozen[0] = true // the test answers
	l := &s.links.all[0]
	for range 5 {
		l.distance.pinged(s.now)
		s.now += gap
	}
	for range 200 {
		s.Pong(s.now, 0, Pong{Clock: epoch.Add(s.now - oneWay), Ready: true})
		l.distance.pinged(s.now)
		s.now += gap
	}
	last := s.submit(try())
	s.Pong(s.now, 0, Pong{Clock: epoch.Add(s.now - oneWay + 200*ms), Ready: true})
	s.reply(s.waitForOne(), ok)
	s.wantAnswer(last, command.CodeUnknown)
}

func TestNeitherDriftNorReplicasThatDifferMakeALeap(t *testing.T) {
	s := newScript(t, Config{Replicas: 2})
	s.frozen[0], s.frozen[1] = true, true // the test answers
	answer := func(replica int, ahead time.Duration) {
		for l := &s.links.all[replica]; l.distance.unanswered.len() > 0; {
			s.Pong(s.now, replica, Pong{Clock: epoch.Add(s.now + s.now/12 + ahead), Ready: true})
		}
	}
	for i := range 10 {
		s.now += time.Second
		tag := s.submit(try())
		sent := s.waitForOne()
		answer(i%2, time.Duration(i%2)*200*ms)
		answer(1-i%2, time.Duration(1-i%2)*200*ms)
		s.reply(sent, ok)
		s.wantAnswer(tag, ok.Code())
	}
}

// One edge is far from the group that has its median time, so to it the other group seems to be ahead.
func TestEdgesThatTellDifferentSkewsMakeNoLeap(t *testing.T) {
	s := newScript(t, Config{Replicas: 2})
	s.frozen[0], s.frozen[1] = true, true // the test answers
	answer := func(edge int, gain time.Duration) {
		distance := time.Duration(1-edge) * 40 * ms
		skews := Skews{&slot.Store{}, []Skew{{slot.SetOf(func(slot.Slot) bool { return true }), distance + gain}}}
		for more := true; more; more = s.links.all[edge].distance.unanswered.len() > 0 {
			s.Pong(s.now, edge, Pong{Clock: epoch.Add(s.now - distance), Skews: skews, Ready: true})
		}
	}
	tryAmid := func(edge int, gain time.Duration) uint64 {
		answer(1, 0)
		s.now += time.Second
		tag := s.submit(try())
		sent := s.waitForOne()
		answer(edge, gain)
		s.reply(sent, ok)
		return tag
	}
	answer(0, 0)
	s.wantAnswer(tryAmid(0, 0), ok.Code())                     // it has gone to the other edge
	s.wantAnswer(tryAmid(0, time.Second), command.CodeUnknown) // the group's time has really leapt
}

func TestOneFreezeIsNotHeldAgainstALaterTryByEachReplica(t *testing.T) {
	s := newScript(t, Config{Replicas: 2})
	s.wait(100 * ms)
	s.hearOfGain(time.Second)
	for range 2 {
		s.wait(ms)
		tag := s.submit(try())
		s.reply(s.waitForOne(), ok)
		s.wantAnswer(tag, ok.Code())
	}
}

func TestATryThatLeftBeforeAFreezeGetsItsReply(t *testing.T) {
	for _, unread := range []bool{false, true} {
		s := newScript(t, Config{Replicas: 2})
		s.wait(100 * ms)
		s.frozen[0], s.frozen[1] = unread, unread
		tag := s.submit(try())
		sent, before := s.takeOne(), Pong{Clock: epoch.Add(s.now), Ready: true}
		after := Pong{Clock: before.Clock.Add(time.Second), Ready: true}
		s.now += ms / 10
		if s.Pong(s.now, 1-sent.replica, after); unread {
			s.Pong(s.now, sent.replica, before)
		}
		s.links.all[sent.replica].distance.pinged(s.now)
		s.Pong(s.now, sent.replica, after)
		s.reply(sent, ok)
		s.wantAnswer(tag, ok.Code())
	}
}

func TestATryThatGoesRoundASilentReplicaAfterAFreezeGetsNoReplyOfAnEndedID(t *testing.T) {
	for leftBefore, want := range map[bool]command.Code{false: command.CodeUnknown, true: ok.Code()} {
		s := newScript(t, Config{Replicas: 2})
		s.wait(100 * ms)
		s.frozen[0], s.frozen[1] = !leftBefore, !leftBefore
		tag := s.submit(try())
		silent := s.takeOne().replica
		s.frozen[silent], s.frozen[1-silent] = true, false
		s.now, s.leap = s.now+ms/10, 2*time.Second
		s.Pong(s.now, 1-silent, Pong{Clock: epoch.Add(s.now + s.leap), Ready: true})
		s.reply(s.waitForOne(), ok)
		s.wantAnswer(tag, want)
	}
}

func TestTheLatestClockDoesNotMoveBetweenReplicasThatDiffer(t *testing.T) {
	s := newScript(t, Config{Replicas: 2})
	hear := func(replica int, ahead, want time.Duration) {
		t.Helper()
		s.now += ms
		s.links.all[replica].distance.pinged(s.now)
		s.Pong(s.now, replica, Pong{Clock: epoch.Add(s.now + ahead), Ready: true})
		if got := s.LatestClock(s.now).Sub(epoch.Add(s.now)); got != want {
			t.Fatalf("once replica %d is %v ahead, the latest clock is %v ahead; want %v", replica, ahead, got, want)
		}
	}
	for range 3 {
		hear(1, 80*ms, 80*ms)
		hear(0, 0, 80*ms)
	}
	hear(0, time.Second, time.Second) // one pong is enough after a freeze
	hear(0, 0, 80*ms)
	s.Pong(s.now, 1, Pong{})
	hear(0, 0, 0)
}

func TestAnEndedIDIsNotFoundAfterAShortFreeze(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	s.wait(900 * ms)
	s.leap = 100 * ms
	tag := s.submit(try())
	sent := s.takeOne()
	s.reply(sent, ok)
	knownbug.Expect(t, "A11", "a try that was dated before the freeze got its reply", func() error {
		if _, once, _ := sent.command.Numbering(); time.Unix(0, int64(once.Arrival())).Before(epoch.Add(s.now+s.leap)) && s.answers[tag].Code() == ok.Code() {
			return errors.New("a try that was dated before the freeze got its reply")
		}
		return nil
	})
}

func TestATryThatMayHaveComeBeforeTheTimeWasKnownIsNotSent(t *testing.T) {
	s := &script{T: t, Client: New(Config{Replicas: 1}), frozen: map[int]bool{}, answers: map[uint64]command.Reply{}}
	s.wait(100 * ms)
	tag, reserveTag := s.submit(try()), s.submit(reserve())
	s.submit(add("other"))
	s.wait(ms)
	s.leap = 1600 * ms
	s.LinkUp(s.now, 0, Pong{Clock: epoch.Add(s.now + s.leap), Ready: true})
	s.flush()
	if _, sent, _ := s.takeOne().command.Numbering(); sent.Kind() != command.KindAdd || !s.answers[tag].IsHeldUp() || !s.answers[reserveTag].IsHeldUp() {
		t.Fatalf("it sent %v, and answered %q and %q", sent, s.answers[tag], s.answers[reserveTag])
	}

	s.wait(ms)
	unread := try()
	unread.Backdate(2 * ms)
	if tag = s.submit(unread); !s.answers[tag].IsHeldUp() {
		t.Fatal("one that lay in its socket was not refused")
	}
	renewed := try()
	renewed.AddDoubt(3 * ms)
	if tag = s.submit(renewed); !s.answers[tag].IsHeldUp() {
		t.Fatal("one whose date a later packet had renewed was not refused")
	}

	s.submit(try())
	s.wantDates(s.now+s.leap, s.now+s.leap)
}

func reserve() command.Command {
	return command.Op{Kind: command.KindReserve, Key: []byte("k"), Hold: []byte("h"), N: 1, TTLMs: 1000}.Append(nil)
}

func TestAReserveThatWaitsThroughALongFreezeIsNotSent(t *testing.T) {
	for frozen, want := range map[time.Duration]command.Kind{time.Second: command.KindReserve, 7 * time.Second: command.KindAdd} {
		s := newScript(t, Config{Replicas: 1})
		s.Submit(s.now, &s.source, submit.Pack(nil).Append(1, reserve()), submit.Terms{})
		if s.hearOfGain(frozen); want == command.KindAdd {
			s.Submit(s.now, &s.source, submit.Pack(nil).Append(2, add("other")), submit.Terms{})
		}
		s.flush()
		if _, sent, _ := s.takeOne().command.Numbering(); sent.Kind() != want {
			t.Errorf("after a freeze of %v it sent %v", frozen, sent)
		}
	}
}

// It leaves before the first pong after a freeze, so only the replica can tell that it is late.
func TestEveryCopyOfAReserveCarriesTheDateOfItsArrival(t *testing.T) {
	s := newScript(t, Config{Replicas: 2})
	s.wait(2 * time.Second)
	s.frozen[0], s.frozen[1] = true, true
	s.Submit(s.now, &s.source, submit.Pack(nil).Append(1, reserve()), submit.Terms{Age: 50 * ms, Doubt: time.Second})
	s.Submit(s.now, &s.source, submit.Pack(nil).Append(2, reserve()), submit.Terms{})
	s.Submit(s.now, &s.source, submit.Pack(nil).Append(3, reserve()), submit.Terms{Date: command.Time(epoch.Add(500 * ms).UnixNano())})
	for range 2 {
		s.flush()
		var dates []time.Duration
		sent := s.take()
		for _, w := range sent {
			dates = append(dates, time.Unix(0, int64(w.date)).Sub(epoch))
		}
		if want := []time.Duration{900 * ms, 2000 * ms, 500 * ms}; !slices.Equal(dates, want) {
			t.Fatalf("the dates are %v; want %v", dates, want)
		}
		s.now += 200 * ms
		s.LinkDown(s.now, sent[0].replica)
	}
}

func TestAClientWhoseReserveIsHeldUpAsksForTheTime(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	s.wait(500 * ms)
	s.leap = 7 * time.Second
	s.submit(reserve())
	s.reply(s.waitForOne(), command.HeldUp)
	s.now += ms
	s.submit(reserve())
	if date := time.Unix(0, int64(s.waitForOne().date)).Sub(epoch); date != 7500*ms {
		t.Errorf("the retry is dated %v", date)
	}
}

func TestAReserveThatMayHaveLainInItsSocketIsNotSent(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	s.wait(8 * time.Second)
	s.Submit(s.now, &s.source, submit.Pack(nil).Append(1, reserve()).Append(2, add("other")), submit.Terms{Doubt: 6 * time.Second})
	s.flush()
	if sent := s.takeOne().command; sent.MayReserve() || !s.answers[1].IsHeldUp() {
		t.Errorf("it sent %v, and answered %q", sent, s.answers[1])
	}
}

// The terms are those of a connection that is taken for a loader, or has declared its patience, after a pause of the process.
func TestAReserveInADeepPipelineDoesNotOutwaitItsRetry(t *testing.T) {
	isSent := func(deep bool) bool {
		s := newScript(t, Config{Replicas: 1})
		s.wait(8 * time.Second)
		s.Submit(s.now, &s.source, submit.Pack(nil).Append(1, reserve()), submit.Terms{Age: 7 * time.Second, Patient: deep})
		s.flush()
		return slices.ContainsFunc(s.take(), func(w wired) bool { return w.command.MayReserve() })
	}
	if isSent(false) {
		t.Fatal("it was sent even from a connection that is no loader")
	}
	if isSent(true) {
		t.Error("it was sent after seven seconds")
	}
}

func onAccount(t *testing.T, words ...string) command.Command {
	c, err := accounttest.Parse(words...)
	if err != nil {
		t.Fatal(err)
	}
	return c.Append(nil)
}

// It could otherwise be dated after the end of its receipt, and be charged twice.
func TestATryOnAnAccountFromBeforeTheTimeWasKnownIsNotSent(t *testing.T) {
	s := &script{T: t, Client: New(Config{Replicas: 1}), frozen: map[int]bool{}, answers: map[uint64]command.Reply{}}
	s.wait(100 * ms)
	end, withoutID := s.submit(onAccount(t, "th.end", "acme", "call")), onAccount(t, "th.charge", "acme")
	s.submit(withoutID)
	s.wait(ms)
	s.leap = time.Minute
	s.LinkUp(s.now, 0, Pong{Clock: epoch.Add(s.now + s.leap), Ready: true})
	s.flush()
	if !s.answers[end].IsHeldUp() {
		t.Fatalf("the end was not refused: %q", s.answers[end])
	}
	if _, sent, _ := s.takeOne().command.Numbering(); string(sent) != string(withoutID) {
		t.Errorf("it sent %v", sent)
	}
}
