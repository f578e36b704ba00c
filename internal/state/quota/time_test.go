package quota

import (
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
)

// A command is stamped before a deadline that both its keys have, and a write to one of them after it.
func TestACommandHasOneTimeOnAllItsKeys(t *testing.T) {
	const holds, expiring = "multi set x 9; set y 9; reserve x h 5 10; reserve y h 5 10", "multi set x 9 10; set y 9 10"
	for _, c := range []struct{ before, line, want string }{
		{holds, "multi settle x h 1; settle y h 1", "[[0 9] [0 9]]"},
		{holds, "multi settle y h 1; settle x h 1", "[[0 9] [0 9]]"},
		{holds, "all debit x 9, debit y 9", "[1 [1 0] [1 0]]"},
		{holds, "mget y x", `["9" "9"]`},
		{expiring, "mget x y", "[nil nil]"},
		{expiring, "mexists y x", "0"},
		{expiring, "mdel y x", "0"},
		{expiring, "once id 50 mget y x", "[nil nil]"},
	} {
		for _, inDraft := range []bool{false, true} {
			m, cmd := NewMachine(worldConfig), parse(c.line)
			apply(m, parse(c.before), epoch)
			apply(m, parse("debit x 100"), at(11))
			var reply command.Reply
			if inDraft {
				var commit command.Command
				if commit, reply = drafted(draftOf(m, at(9), cmd), cmd); apply(m, commit, at(9)).NeedsRunner() {
					t.Errorf("the commit of %s failed", c.line)
				}
			} else if reply = apply(m, cmd, at(9)); reply.IsAgain() {
				reply = apply(m, cmd.Strict(), at(9))
			}
			if reply.String() != c.want {
				t.Errorf("%s gave %v (in a draft: %v)", c.line, reply, inDraft)
			}
		}
	}
}

func TestADroppedHoldNeverJoinsALaterSet(t *testing.T) {
	fromFormat8(t, func(t *testing.T, f format.Number) {
		const steps = "set k 9; reserve k old 1 50; del k; set k 9; reserve k new 2 50; settle k old 0"
		parts := strings.Split(steps, "; ")
		for cut := range parts { // into two transactions with one stamp
			m := NewMachine(worldConfig)
			m.SetFormat(f)
			if cut > 0 {
				apply(m, parse("multi "+strings.Join(parts[:cut], "; ")), epoch)
			}
			reply := apply(m, parse("multi "+strings.Join(parts[cut:], "; ")), epoch)
			reloaded := apply(restore(t, worldConfig, snapshot(m)), parse("get k"), epoch)
			if !strings.HasSuffix(reply.String(), "[0 7]]") || reloaded.String() != `"7"` {
				t.Errorf("cut before %q: got %v, and a restart finds %v", parts[cut], reply, reloaded)
			}
		}
	})
}

func TestOnlyACommitThatUsedTheTimeFailsAtABarrier(t *testing.T) {
	for line, survives := range map[string]bool{"incrby k 1": true, "multi get k; del k": true, "ttl k": false, "window k 1 5 10": false, "set k 1 5": true, "multi set k 1 5; ttl k": true, "multi set k 1 5 xx; ttl k": false, "set k 1 1900000000000 at": false} {
		m, cmd := NewMachine(worldConfig), parse(line)
		commit, _ := drafted(draftOf(m, epoch, cmd), cmd)
		m.Barrier(at(20))
		a := m.NewAdmission(0, 1)
		a.Begin(new(room.Allotment), at(20), m.Summary())
		if d := a.Admit(commit.Decoded()); (d.Propose != nil) != survives || d.Refusal.NeedsRunner() == survives {
			t.Errorf("%s: the log gets %v, and the runner %x", line, d.Propose, []byte(d.Refusal))
		}
		if reply := apply(m, commit, at(20)); reply.NeedsRunner() == survives {
			t.Errorf("%s gave %v", line, reply)
		}
	}
}
