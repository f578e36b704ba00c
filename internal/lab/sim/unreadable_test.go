//go:build !race

package sim

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

// failReads makes the files whose names have the prefix fail with err, or work again.
func (m *machine) failReads(prefix string, err error) {
	for _, name := range must(m.disk.List()) {
		if strings.HasPrefix(name, prefix) {
			m.disk.FailReads(name, err)
		}
	}
}

var savedAndLogged = []string{"repeat 100 via 1 TH.ADD key-# 1", "checkpoint 0", "wait 50ms", "ask via 1 TH.ADD key-7 1"}

func TestAFileThatCannotBeReadAtAStartIsRebuilt(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"label", "log-secret", "log-0", "state-catalog", "state-segments"} {
		s := newStory(plainShape(3))
		s.play(t, func() {
			s.do(savedAndLogged...)
			s.do("crash 2")
			s.machines[2].spoiled = true
			s.machines[2].failReads(prefix, syscall.EIO)
			s.do("start 2", "until ready 2", "ask via 2 GET key-7")
			s.require("found its disk damaged")
		})
		requireLastLine(t, s, `GET key-7 via 2: "2"`)
	}
}

// A storage network that is down for a while gives the same error as a bad sector.
func TestReadErrorsOnEveryReplicaDestroyNothing(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(3))
	s.play(t, func() {
		s.do(savedAndLogged...)
		s.do("crash 012")
		for _, m := range s.machines {
			m.spoiled = true
			m.failReads("state-segments", syscall.EIO)
		}
		s.do("start 012", "wait 2s", "crash 012")
		for _, m := range s.machines {
			m.spoiled = false
			m.failReads("", nil)
		}
		s.do("start 012", "ask via 2 GET key-7")
	})
	requireLastLine(t, s, `GET key-7 via 2: "2"`)
}

func TestAReadErrorThatPassesNeedsNoRestart(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"label", "log-0", "state-segments"} {
		s := newStory(plainShape(3))
		s.play(t, func() {
			s.do(savedAndLogged...)
			s.do("crash 012")
			for _, m := range s.machines[:2] {
				m.spoiled = true
				m.failReads(prefix, syscall.EIO)
			}
			s.do("start 012", "wait 3s")
			for _, m := range s.machines {
				m.failReads("", nil)
			}
			s.do("wait 2s", "until ready 2", "ask via 2 GET key-7")
		})
		requireLastLine(t, s, `GET key-7 via 2: "2"`)
	}
}

func TestAnErrorThatIsNotTheDatasIsNoReasonToRebuild(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(3))
	s.play(t, func() {
		s.do(savedAndLogged...)
		p := s.machines[2].process
		s.do("crash 2")
		p.failReads("state-segments", syscall.ENOMEM)
		if _, err := replica.Open(p.settings, p); !errors.Is(err, syscall.ENOMEM) {
			s.failf("a start gives %v", err)
		}
		p.failReads("", nil)
	})
}
