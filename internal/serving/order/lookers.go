package order

import (
	"bytes"
	"hash/maphash"
	"slices"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A GET or an EXPIRE needs a runner if its key holds a string, and nobody knows that before it has run. An edge then cannot chain
// it, and such commands take a round trip each if they follow one another. The gate would have joined them. So one
// passes behind another only if a command that counts or spends is ahead of it on that key, as INCR is of EXPIRE.

// mostLookers bounds the search for those ahead, and mostLookedBack that for such a command.
const mostLookers, mostLookedBack = 256, 64

// looker is one key of a command that has passed, and may need a runner.
type looker struct {
	tag, hash uint64
	isCounter bool
}

// Earlier is a connection's commands, by their tags.
type Earlier interface {
	// Unanswered returns nil for one that has its reply.
	Unanswered(tag uint64) command.Command
}

// PassesForRunner is the last question about a command that Passes, if it may need a runner. All tags before oldest are answered.
func (g *Gate) PassesForRunner(tag, oldest uint64, cmd command.Command, earlier Earlier) bool {
	if tag == oldest {
		g.lookers = g.lookers[:0]
		return true // a lone request hashes no key
	}
	if len(g.lookers) > 0 && g.lookers[0].tag < oldest {
		g.lookers = slices.DeleteFunc(g.lookers, func(l looker) bool { return l.tag < oldest })
	}
	g.touches = cmd.Touches(g.touches[:0])
	defer clear(g.touches)
	ahead := len(g.lookers)
	if ahead+len(g.touches) > mostLookers {
		return false
	}
	for i := range g.touches {
		l, follows := looker{tag: tag, hash: maphash.Bytes(seed, queueName(&g.touches[i]))}, false
		for _, other := range g.lookers[:ahead] {
			if other.hash == l.hash {
				follows, l.isCounter = true, other.isCounter
			}
		}
		if follows && !l.isCounter {
			if l.isCounter = isSpentFrom(g.touches[i].Key, earlier, oldest, tag); !l.isCounter {
				g.lookers = g.lookers[:ahead]
				return false
			}
		}
		g.lookers = append(g.lookers, l)
	}
	return true
}

// isSpentFrom reports whether one of the last commands before a tag takes the key for a counter.
func isSpentFrom(key []byte, earlier Earlier, oldest, tag uint64) bool {
	for from := tag - min(tag-oldest, mostLookedBack); tag > from; tag-- {
		cmd := earlier.Unanswered(tag - 1)
		if cmd == nil {
			continue
		}
		for op := range cmd.Ops() {
			if (op.Kind < command.KindGet || op.Kind == command.KindIncrBy) && bytes.Equal(op.Key, key) {
				return true
			}
		}
	}
	return false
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
