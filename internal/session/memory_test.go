package session

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/submit"
)

// The queue's spare buffers and a busy connection's pipeline keep their size in the same way.
func TestWhatABacklogTookIsGivenBack(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	answerAll := func() {
		for len(s.wire) > 0 {
			for _, sent := range s.take() {
				s.reply(sent, ok)
			}
		}
	}
	var backlog submit.Pack
	for tag := range uint64(2000) {
		backlog = backlog.Append(1000+tag, get(fmt.Sprint(tag)))
	}
	s.Submit(0, &s.source, backlog, submit.Terms{})
	for range 100 {
		s.wait(ms)
		answerAll()
	}
	if len(s.answers) != 2000 {
		t.Fatalf("%d commands were answered", len(s.answers))
	}
	for range 600 {
		s.submit(get("calm"))
		answerAll()
		s.wait(time.Second)
	}
	knownbug.Expect(t, "An edge keeps the memory that its worst backlog took.", func() error {
		spares := 0
		for cmd := s.spare; cmd != nil; cmd = cmd.next {
			spares++
		}
		if spares > 100 {
			return fmt.Errorf("after ten minutes of one command at a time, it keeps room for %d", spares)
		}
		return nil
	})
}
