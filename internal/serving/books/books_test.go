package books

import (
	"errors"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

func TestAFormatThatShowsNoBooksIsNotTakenForAKeyWithoutAny(t *testing.T) {
	for f, want := range map[format.Number]error{format.Nine: ErrFormat9, format.Ten: nil} {
		m, q := quota.NewMachine(quota.Config{Chunks: 2}), Query{Prefix: []byte("k"), AtMs: EveryPeriod}
		m.SetFormat(f)
		m.Apply([]command.Command{q.Inspection()}, command.Second, func(_ int, reply command.Reply) {
			if rows, err := q.Inspected(reply); len(rows) > 0 || !errors.Is(err, want) {
				t.Errorf("in format %d it reads %v, %v", f, rows, err)
			}
		})
	}
}
