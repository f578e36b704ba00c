package load

import (
	"slices"
	"strings"
	"testing"
)

func TestAPipelineHasOneRightOrder(t *testing.T) {
	for replies, right := range map[string]bool{
		"0 OK 2 1 2":               true,
		"0 -TRYAGAIN 1 1 1":        true,
		"0 -UNKNOWN 2 1 1":         true,
		"-UNKNOWN OK 2 1 2":        true,
		"1 OK 2 1 2":               false, // the read saw the write behind it
		"0 OK 1 1 2":               false, // a write overtook another
		"0 OK 2 1 3":               false, // a copy ran too
		"0 -TRYAGAIN 1 1 2":        false, // a refused write ran late
		"-UNKNOWN OK 2 1 3":        false, // a read in doubt excuses nothing
		"0 -UNKNOWN 1 2 -TRYAGAIN": false, // nor does another key's write
	} {
		p := &pipeliner{Load: new(Load), values: map[string]*value{"a": {text: "0"}, "b": {text: "0"}}}
		var steps []step
		for i, request := range []string{"GET a", "TH.ADD a", "INCRBY a", "INCRBY b", "GET a"} {
			name, key, _ := strings.Cut(request, " ")
			s := p.step(&moves[slices.IndexFunc(moves, func(m move) bool { return strings.HasPrefix(m.commands, name+" $k") })], key, "")
			s.n, s.reply = 1, strings.Fields(replies)[i]
			steps = append(steps, s)
		}
		if _, err := follow(steps); (err == nil) != right {
			t.Errorf("%s: %v", replies, err)
		}
	}
}
