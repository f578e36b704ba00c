package draft

import (
	"bytes"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
)

// TH.ONCE wraps what the machine can run without a runner, since every replica must make the reply that it
// remembers. A draft goes by the same rule, so it makes no difference whether the command comes alone or in a script.

// mayWrap reports whether a TH.ONCE that is no repeat can run.
func (d *Draft) mayWrap(once command.Command) bool {
	for op := range once.Ops() {
		if c := d.peek(op.Key); (op.ShowsValue() || op.SetsExpiry()) && c.Kind.IsOpaque() && eval.IsForRunner(&op, c.Kind, d.ContentsOf(&c.Value)) {
			return false
		}
	}
	return true
}

// writesSinceShown returns the writes after the last TH.ONCE that shows a key's value.
// A value that was put before that must stay in the commit, since it is what the id remembers.
func (d *Draft) writesSinceShown(key []byte) []write {
	for i, w := range slices.Backward(d.writes) {
		if !w.remembersReply() {
			continue
		}
		for op := range w.command.Ops() {
			if op.ShowsValue() && bytes.Equal(op.Key, key) {
				return d.writes[i+1:]
			}
		}
	}
	return d.writes
}
