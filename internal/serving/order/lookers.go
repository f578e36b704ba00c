package order

import (
	"bytes"
	"hash/maphash"
	"slices"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A GET or an EXPIRE needs a runner if its key holds a string, and nobody knows that before it has run. An edge then cannot chain
// it, and such commands take a round trip each if they follow one another. The gate would have joined them. So few may pass.
const (
	// longestRow is how many may pass that stand one behind the other on their keys.
	longestRow = 12
	// mostLookers bounds the search for those ahead.
	mostLookers = 256
)

// looker is one key of a command that has passed, and may need a runner.
type looker struct {
	tag, hash uint64
	// row counts it and those that it stood behind.
	row int
}

// PassesForRunner is the last question about a command that Passes, if it may need a runner. All tags before oldest are answered.
func (g *Gate) PassesForRunner(tag, oldest uint64, cmd command.Command) bool {
	if tag == oldest {
		g.lookers = g.lookers[:0]
		return true // a lone request hashes no key
	}
	if len(g.lookers) > 0 && g.lookers[0].tag < oldest {
		g.lookers = slices.DeleteFunc(g.lookers, func(l looker) bool { return l.tag < oldest })
	}
	g.touches = cmd.Touches(g.touches[:0])
	defer clear(g.touches)
	ahead, row := len(g.lookers), 1
	if ahead+len(g.touches) > mostLookers {
		return false
	}
	for i := range g.touches {
		hash := maphash.Bytes(seed, queueName(&g.touches[i]))
		for _, l := range g.lookers[:ahead] {
			if l.hash == hash {
				row = max(row, l.row+1)
			}
		}
		g.lookers = append(g.lookers, looker{tag: tag, hash: hash})
	}
	if row > longestRow {
		g.lookers = g.lookers[:ahead]
	}
	for i := ahead; i < len(g.lookers); i++ {
		g.lookers[i].row = row
	}
	return row <= longestRow
}

// SeeValues takes a reply that may show values. If one is a string, the connection's next commands may well need a runner too.
func (g *Gate) SeeValues(reply command.Reply) {
	for v, rest, ok := reply.Next(); ok; v, rest, ok = rest.Next() {
		if v.Type == command.TypeBulk && (len(v.Bytes) == 0 || bytes.ContainsFunc(v.Bytes, isNoPartOfANumber)) {
			g.waryFor = wariness
			return
		}
	}
}

func isNoPartOfANumber(r rune) bool { return r != '-' && (r < '0' || r > '9') }

// LookersBytes is the memory that PassesForRunner keeps.
func (g *Gate) LookersBytes() int { return cap(g.lookers) * int(unsafe.Sizeof(looker{})) }
