package command

import (
	"fmt"
	"testing"
)

func FuzzReply(f *testing.F) {
	f.Add([]byte(AppendError(AppendInts(AppendArray(nil, 2), 1, -2), CodeOOM, "full")))
	f.Fuzz(func(t *testing.T, input []byte) {
		r := Reply(input)
		if ints, ok := r.Ints(nil); ok && r.Valid() && r.String() != fmt.Sprint(ints) {
			t.Fatalf("%v reads as %v", r, ints)
		}
		if first, rest, ok := r.Split(); ok && (!first.Valid() || len(first)+len(rest) != len(r)) {
			t.Fatalf("%x splits into %x and %x", input, []byte(first), []byte(rest))
		}
	})
}
