package quota

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A command inside MULTI never takes the short cut, so it serves as the oracle.
func TestShortCutAgreesWithGeneralPath(t *testing.T) {
	key := []byte("k")
	edges := []int64{math.MinInt64, -5, -1, 0, 1, 5, 6, math.MaxInt64}
	run := func(balance int64, c command.Command, stamp command.Time) (reply command.Reply, state []byte) {
		m := NewMachine(Config{Chunks: 1})
		m.Apply([]command.Command{command.Op{Kind: command.KindSet, Key: key, N: balance}.Append(nil)}, epoch, nil)
		m.Apply([]command.Command{c}, stamp, func(_ int, r command.Reply) { reply = slices.Clone(r) })
		m.table.Hash(&m.partKey, spaceKeys, key)
		return reply, m.table.Get(&m.partKey)
	}
	for _, kind := range []command.Kind{command.KindAdd, command.KindDebit} {
		for _, balance := range edges {
			for _, n := range edges {
				for _, stamp := range []command.Time{epoch - command.Second, epoch + command.Second} {
					op := command.Op{Kind: kind, Key: key, N: n}
					if op.Append(nil).Validate() != nil {
						continue
					}
					reply, state := run(balance, op.Append(nil).Strict(), stamp)
					wantReply, wantState := run(balance, op.Append(command.AppendGroup(nil, command.KindMulti, 1)), stamp)
					if _, wantReply, _ = wantReply.CutArray(); !bytes.Equal(reply, wantReply) || !bytes.Equal(state, wantState) {
						t.Errorf("%v of %d on %d: got %v and %x, want %v and %x", kind, n, balance, reply, state, wantReply, wantState)
					}
				}
			}
		}
	}
}
