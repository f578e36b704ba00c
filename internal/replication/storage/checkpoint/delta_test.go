package checkpoint

import (
	"errors"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

func TestADeltaFindsDamageBetweenItsSteps(t *testing.T) {
	t.Parallel()
	n, m := newNode(t, newHistory(1)), quota.NewMachine(quota.Config{Chunks: 1})
	m.Apply([]command.Command{command.Op{Kind: command.KindAdd, Key: []byte("k"), N: 1}.Append(nil)}, 1, nil)
	k, d := n.manager, delta{cut: Cut{ID: n.View().Head.ID + 1}, changes: m.TakeChanges()}
	if err := d.step(k.reader, k.listed, 1); err != nil || !d.bands.Dealt() {
		t.Fatalf("the first step did not deal the changes out: %v", err)
	}
	block := d.bands.Blocks[0]
	block[len(block)-1] ^= 4
	if err := d.step(k.reader, k.listed, 1<<20); !errors.Is(err, ErrMemoryDiffers) {
		t.Errorf("the next gives %v", err)
	}
}

func TestADeltaTellsOfAnEntryThatNoReplicaCanLoad(t *testing.T) {
	t.Parallel()
	n, m := newNode(t, newHistory(1)), quota.NewMachine(quota.Config{Chunks: 1})
	tooLong := make([]byte, command.MaxKeyBytes+1) // a machine does not validate
	m.Apply([]command.Command{append(command.AppendOnce(nil, tooLong, 1000), command.Op{Kind: command.KindDel, Key: []byte("k")}.Append(nil)...)}, 1, nil)
	k, d := n.manager, delta{cut: Cut{ID: n.View().Head.ID + 1}, changes: m.TakeChanges()}
	if err := d.step(k.reader, k.listed, 1<<20); err != nil || !d.committed || d.malformed != 1 {
		t.Errorf("it counts %d (%v)", d.malformed, err)
	}
}
