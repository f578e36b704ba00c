package session

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const ms = time.Millisecond

var (
	epoch = time.Date(2031, 5, 1, 0, 0, 0, 0, time.UTC)
	ok    = command.AppendOK(nil)
)

func add(key string) command.Command {
	return command.Op{Kind: command.KindAdd, Key: []byte(key), N: 1}.Append(nil)
}

func get(key string) command.Command {
	return command.Op{Kind: command.KindGet, Key: []byte(key)}.Append(nil)
}

func failure(code command.Code) command.Reply { return command.AppendError(nil, code, "scripted") }

// script plays the replicas by hand. They answer pings, unless frozen.
type script struct {
	*testing.T
	*Client
	now     time.Duration
	leap    time.Duration // of the cluster's time
	format  format.Number
	source  Source
	frozen  map[int]bool
	wire    []wired // sent, and not yet taken
	lastTag uint64
	answers map[uint64]command.Reply
}

// wired is a copy as its replica sees it.
type wired struct {
	replica int
	tag     uint64
	command command.Command
	sentFor command.Owner
	date    command.Time
}

func (w wired) numbering() command.Numbering {
	n, _, _ := w.command.Numbering()
	return n
}

func newScript(t *testing.T, config Config) *script { return newScriptIn(t, 0, config) }

func newScriptIn(t *testing.T, f format.Number, config Config) *script {
	s := &script{format: f, T: t, Client: New(config), frozen: map[int]bool{}, answers: map[uint64]command.Reply{}}
	for i := range config.Replicas {
		s.LinkUp(0, i, Pong{Clock: epoch, Ready: true, Format: f})
	}
	return s
}

func (s *script) flush() (next time.Duration) {
	out := s.Flush(s.now)
	for _, send := range out.Sends {
		for tag, cmd, rest, ok := send.Commands.Next(); ok; tag, cmd, rest, ok = rest.Next() {
			s.wire = append(s.wire, wired{send.Replica, tag, slices.Clone(cmd), send.For, send.Date})
		}
	}
	for _, answer := range out.Answers {
		for tag, reply, rest, ok := answer.Replies.Next(); ok; tag, reply, rest, ok = rest.Next() {
			if s.answers[tag] != nil {
				s.Fatalf("command %d was answered twice", tag)
			}
			s.answers[tag] = slices.Clone(reply)
		}
	}
	for _, replica := range slices.Concat(out.Questions, out.Pings) {
		if !s.frozen[replica] {
			s.Pong(s.now, replica, Pong{Clock: epoch.Add(s.now + s.leap), Ready: true, Format: s.format})
		}
	}
	return out.Next
}

// wait flushes only when the client asks, so a wake-up that it forgets shows.
func (s *script) wait(d time.Duration) {
	end := s.now + d
	for next := s.flush(); next <= end; next = s.flush() {
		if next <= s.now {
			s.Fatalf("at %v the client asks to be woken at %v", s.now, next)
		}
		s.now = next
	}
	s.now = end
}

func (s *script) submit(cmd command.Command) uint64 {
	s.lastTag++
	s.Submit(s.now, &s.source, submit.Pack(nil).Append(s.lastTag, cmd), submit.Terms{})
	s.flush()
	return s.lastTag
}

func (s *script) take() []wired {
	sent := s.wire
	s.wire = nil
	return sent
}

func (s *script) takeOne() wired {
	s.Helper()
	if len(s.wire) != 1 {
		s.Fatalf("at %v, %d copies were sent; want 1", s.now, len(s.wire))
	}
	return s.take()[0]
}

// waitForOne lets time pass until a copy is sent.
func (s *script) waitForOne() wired {
	s.Helper()
	for end := s.now + time.Second; len(s.wire) == 0 && s.now < end; {
		s.wait(ms / 10)
	}
	return s.takeOne()
}

func (s *script) reply(to wired, reply command.Reply) {
	s.Receive(s.now, to.replica, submit.Pack(nil).Append(to.tag, reply))
	s.flush()
}

// refuseAll answers every copy in the same way, until the command is answered.
func (s *script) refuseAll(tag uint64, code command.Code) {
	for end := s.now + time.Minute; s.answers[tag] == nil && s.now < end; s.wait(ms) {
		for _, w := range s.take() {
			s.reply(w, failure(code))
		}
	}
}

func (s *script) wantAnswer(tag uint64, code command.Code) {
	s.Helper()
	if got := s.answers[tag]; got == nil || got.Code() != code {
		s.Fatalf("at %v, command %d has the answer %v; want code %d", s.now, tag, got, code)
	}
}

func (s *script) wantNoAnswer(tag uint64) {
	s.Helper()
	if got := s.answers[tag]; got != nil {
		s.Fatalf("at %v, command %d already has the answer %v", s.now, tag, got)
	}
}
