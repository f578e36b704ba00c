package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// parse reads the few commands that the stories use. "numbered" puts one in a
// client session of its own, born now.
func (s *story) parse(words []string) spoken {
	key := words[1]
	switch words[0] {
	case "numbered":
		inner, session := s.parse(words[1:]), command.NewSessionID(epoch+command.Time(s.now), uint64(len(s.requests)))
		return spoken{inner.args, command.AppendNumbered(nil, inner.command, session, 1, 0)}
	case "TH.ONCE":
		return spoken{words, append(command.AppendOnce(nil, []byte(key), number(words[2])), s.parse(words[3:]).command...)}
	case "TH.RESERVE":
		op := command.Op{Kind: command.KindReserve, Key: []byte(key), Hold: []byte(words[2]), N: number(words[3]), TTLMs: number(words[4])}
		return spoken{words, op.Append(nil)}
	case "TH.SETTLE":
		return spoken{words, (&command.Op{Kind: command.KindSettle, Key: []byte(key), Hold: []byte(words[2]), N: number(words[3])}).Append(nil)}
	case "PSETEX":
		return spoken{words, (&command.Op{Kind: command.KindSet, Key: []byte(key), TTLMs: number(words[2]), N: number(words[3])}).Append(nil)}
	case "SET":
		return spoken{words, (&command.Op{Kind: command.KindSet, Key: []byte(key), N: number(words[2])}).Append(nil)}
	case "GET":
		return get(key)
	case "scripted": // only a GET
		return spoken{words[1:], eval("return redis.call('GET', KEYS[1])", words[2:])}
	case "EXISTS":
		return spoken{words, (&command.Op{Kind: command.KindExists, Key: []byte(key)}).Append(nil)}
	}
	return map[string]func(string, int64) spoken{"TH.ADD": add, "TH.DEBIT": debit, "INCRBY": incrBy}[words[0]](key, number(words[2]))
}

func (s *story) sendVia(m *machine, words []string) *request {
	c := s.parse(words)
	s.last = s.dial(m)
	return s.last.send(c.args, c.command)
}

// sendNamed reads "a via 1 GET k".
func (s *story) sendNamed(words []string) { s.named[words[0]] = s.sendVia(s.one(words[2]), words[3:]) }

// pipeline reads "b GET k".
func (s *story) pipeline(words []string) {
	c := s.parse(words[1:])
	s.named[words[0]] = s.last.send(c.args, c.command)
}

// sendCopy reads "b of a via 2". The judge does not count a copy as a request.
func (s *story) sendCopy(words []string) {
	r, p := &request{command: s.named[words[2]].command, sentAt: s.now}, s.one(words[4]).process
	source := &propose.Source{Deliver: func(replies submit.Pack) {
		_, reply, _, _ := replies.Next()
		r.reply, r.answeredAt = bytes.Clone(reply), s.now
	}}
	p.do(func() { p.node.Submit(source, submit.Pack(nil).Append(0, r.command), submit.Terms{}) })
	s.named[words[0]] = r
}

// ask reads "via 1 GET k". It tries again for as long as it is refused.
func (s *story) ask(words []string) {
	m := s.one(words[1])
	var r *request
	s.waitFor(func() bool {
		if m.ready() && (r == nil || !r.ran() && !r.lost() && s.now > r.answeredAt+heartbeat) {
			r = s.sendVia(m, words[2:])
		}
		return r != nil && r.reply != nil && (r.ran() || r.lost())
	})
	s.printf("%s via %d: %s", strings.Join(words[2:], " "), m.id, outcome(r))
}

func outcome(r *request) string {
	switch {
	case r == nil || r.reply == nil:
		return "no answer"
	case r.reply.Code() != 0:
		return r.reply.Code().String()
	}
	return r.reply.String()
}

// repeat reads "100 via 1 TH.ADD k# 1", and sends one after another with a
// count in place of #. It stops at the first error.
func (s *story) repeat(words []string) {
	for i := range number(words[0]) {
		cmd := strings.ReplaceAll(strings.Join(words[3:], " "), "#", strconv.FormatInt(i, 10))
		r := s.sendVia(s.one(words[2]), strings.Fields(cmd))
		if s.waitFor(func() bool { return r.reply != nil }); !r.ran() {
			s.printf("%s: %s", map[bool]string{true: "at once", false: "in the end"}[i == 0], outcome(r))
			return
		}
	}
}

// load reads "via 1", and keeps commands coming for the rest of the story.
func (s *story) load(words []string) {
	s.loading = true
	var again func()
	again = func() {
		if m := s.one(words[1]); s.loading {
			s.sendVia(m, []string{"INCRBY", fmt.Sprint("load", len(s.requests)%8), fmt.Sprint(len(s.requests))})
			s.after(5*ms, again)
		}
	}
	again()
}

func (s *story) await(name string) *request {
	r := s.named[name]
	s.waitFor(func() bool { return r.reply != nil })
	return r
}

func (s *story) replies(names []string) {
	for _, name := range names {
		s.printf("%s: %s", name, outcome(s.await(name)))
	}
}

func (s *story) delays(names []string) {
	for _, name := range names {
		r := s.await(name)
		s.printf("%s: %s after %g delays", name, outcome(r), float64(r.answeredAt-r.sentAt)/float64(s.delay))
	}
}

// orders prints the order in which each running replica has applied the named
// commands, since the last barrier.
func (s *story) orders(names []string) {
	s.report(func(m *machine) string {
		var order []string
		for _, c := range m.process.learner.learned {
			if i := slices.IndexFunc(names, func(name string) bool { return bytes.Equal(s.named[name].command, c.Command) }); i >= 0 {
				order = append(order, names[i])
			}
		}
		return strings.Join(order, " ")
	})
}

// report prints what it is told of each running replica, with equal ones together.
func (s *story) report(about func(*machine) string) {
	var texts []string
	ids := map[string]string{}
	for _, m := range s.machines {
		if m.process != nil {
			text := about(m)
			if ids[text] == "" {
				texts = append(texts, text)
			}
			ids[text] += strconv.Itoa(m.id)
		}
	}
	for _, text := range texts {
		s.printf("replicas %s: %s", ids[text], text)
	}
}

func (s *story) incarnation(words []string) {
	s.printf("incarnation %d", s.one(words[0]).process.node.Status().Incarnation)
}
