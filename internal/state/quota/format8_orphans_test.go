package quota

import (
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// withOrphans runs one batch, whose SET drops the holds r and a in format 8.
func withOrphans() (m *Machine, reported []string) {
	m = NewMachine(worldConfig)
	m.SetFormat(format.Eight)
	m.ReportOrphans(func(key []byte) { reported = append(reported, string(key)) })
	for _, line := range []string{
		"plan set p 1000 0 86400000", "set k 10", "reserve k r 10 50000", "hold a 60000 spend 30 k=p", "set k 100", "hold b 90000 spend 5 k=p",
	} {
		apply(m, parse(line), epoch)
	}
	return m, reported
}

func TestAnOrphanEndsAsInAMachineThatWasLoaded(t *testing.T) {
	ends := map[string][]string{
		"closed":   {"close a 1000 spend 10 k=p"},
		"extended": {"hold a 70000 spend 40 k=p", "close a 1000 spend 10 k=p"},
		"purged":   nil,
	}
	for name, lines := range ends {
		for _, inScript := range []bool{false, true} {
			live, _ := withOrphans()
			loaded := twinOf(t, live)
			for _, m := range []*Machine{live, loaded} {
				if lines == nil {
					apply(m, command.Release([]byte("a"), []byte("k")), at(1))
				}
				for _, line := range slices.Concat([]string{"settle k r 4"}, lines, []string{"close b 1000 spend 5 k=p"}) {
					c := parse(line)
					if inScript {
						c, _ = drafted(draftOf(m, at(1), c), c)
					}
					if reply := apply(m, c, at(1)); reply.Code() != 0 || reply.NeedsRunner() {
						t.Fatalf("%s: %s gave %v", name, line, reply)
					}
				}
				if got := apply(m, parse("debit k 0"), at(1)).String(); got != "[1 96]" {
					t.Errorf("%s, in a script %v: the balance is %s", name, inScript, got)
				}
			}
			if !slices.Equal(digests(t, snapshot(live)), digests(t, snapshot(loaded))) {
				t.Errorf("%s, in a script %v: the states differ", name, inScript)
			}
		}
	}
}

func TestFormat9TakesBackTheOrphansOfFormat8(t *testing.T) {
	m, reported := withOrphans()
	if got := apply(m, parse("debit k 0"), epoch).String(); got != "[1 95]" || !slices.Equal(reported, []string{"k"}) {
		t.Errorf("format 8 answered [1 95], and its replay gives %s, and reports %q", got, reported)
	}
	m.Barrier(at(1))
	m.SetFormat(format.Nine)
	if got := apply(m, parse("debit k 0"), at(1)).String(); got != "[1 55]" {
		t.Errorf("with holds of 10, 30 and 5 on 100, the balance is %s", got)
	}
}

func TestACommitOfFormat8FailsInFormat9(t *testing.T) {
	m, c := machineIn(format.Eight), parse("set k 5")
	commit, _ := drafted(draftOf(m, epoch, c), c)
	m.SetFormat(format.Nine)
	if reply := apply(m, commit, epoch); !reply.NeedsRunner() {
		t.Errorf("it gave %v", reply)
	}
}
