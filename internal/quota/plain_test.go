package quota

import (
	"bytes"
	"math"
	"slices"
	"testing"
)

// A command inside MULTI never takes the short cut, so it serves as the oracle.
func TestShortCutAgreesWithGeneralPath(t *testing.T) {
	key := []byte("k")
	edges := []int64{math.MinInt64, -5, -1, 0, 1, 5, 6, math.MaxInt64}
	run := func(balance int64, c Command, stamp Time) (reply Reply, state []byte) {
		m := NewMachine(Config{Chunks: 1})
		m.Apply([]Command{Op{Kind: KindSet, Key: key, N: balance}.Append(nil)}, epoch, nil)
		m.Apply([]Command{c}, stamp, func(_ int, r Reply) { reply = slices.Clone(r) })
		m.table.Hash(&m.partKey, spaceKeys, key)
		return reply, m.table.Get(&m.partKey)
	}
	for _, kind := range []Kind{KindAdd, KindDebit} {
		for _, balance := range edges {
			for _, n := range edges {
				for _, stamp := range []Time{epoch - second, epoch + second} {
					op := Op{Kind: kind, Key: key, N: n}
					if op.validate() != nil {
						continue
					}
					reply, state := run(balance, op.Append(nil).Strict(), stamp)
					wantReply, wantState := run(balance, op.Append(AppendGroup(nil, KindMulti, 1)), stamp)
					if _, wantReply, _ = wantReply.CutArray(); !bytes.Equal(reply, wantReply) || !bytes.Equal(state, wantState) {
						t.Errorf("%v of %d on %d: got %v and %x, want %v and %x", kind, n, balance, reply, state, wantReply, wantState)
					}
				}
			}
		}
	}
}
