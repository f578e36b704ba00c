package order

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A script declares an id among its keys, and so behind its database's prefix. Other commands name it without.
func TestAnIDHasOneQueueInEveryDatabase(t *testing.T) {
	for _, database := range []int{0, 3} {
		for _, id := range []string{"id", string(command.DatabasePrefix(1)) + "id"} {
			if database == 0 && id != "id" {
				continue // there no key may be spelled so
			}
			call := command.Call{Program: []byte("x")}.Append(nil, [][]byte{append(command.DatabasePrefix(database), id...)})
			for _, other := range []command.Command{op(command.KindForget, id), append(command.AppendOnce(nil, []byte(id), 1), op(command.KindAdd, "k")...)} {
				for _, pair := range [][2]command.Command{{call, other}, {other, call}} {
					var g Gate
					if g.Admit(0, pair[0]); !g.Admit(1, pair[1]) {
						t.Errorf("in database %d, %q does not wait for %q", database, pair[1], pair[0])
					}
				}
			}
		}
	}
}
