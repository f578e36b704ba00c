// Package slot divides the keys of a store among its groups.
//
// A group is a whole cluster. A key belongs to one of Redis's 16,384 hash slots (slot.go), each
// group's replicated state says which slots it owns (ownership.go), and whoever has heard
// that from all the groups has the map (map.go). A cluster that is no group has no slots.
// A split (split.go) gives some of a group's slots to a new one, after a look at its load (survey.go).
package slot

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Count is the number of slots.
const Count = 16384

// Slot is below Count for a key. For a command it may be one of the values that follow.
type Slot uint16

const (
	// Any is for a command without keys, which any one group can run.
	Any Slot = Count + iota
	// Every is for a command that each group must run, since it is about an id, a plan or a session, and those have no key.
	Every
	// Crossed is for a command that no group may run.
	Crossed
)

// Store is what all the groups of one store have in common.
type Store struct {
	Name string
	// Prefixes keep keys together: all that start with one have its slot. They are sorted, and none starts another.
	Prefixes []string
	// Origin is the name of the cluster that the store has grown from, or zero if it was founded with groups.
	Origin uint64
}

// The limits keep an Ownership small enough to go with every saved state.
const (
	maxNameBytes     = 64
	maxPrefixesBytes = 2048
)

// NewStore takes the prefixes in any order.
func NewStore(name string, prefixes []string) (Store, error) {
	s := Store{Name: name, Prefixes: slices.Compact(slices.Sorted(slices.Values(prefixes)))}
	if s.isScreened() {
		return s, fmt.Errorf("%q cannot be a prefix", mark+mark)
	}
	return s, s.check()
}

func unprintable(r rune) bool { return r <= ' ' || r > '~' }

func (s *Store) check() error {
	if s.Name == "" || len(s.Name) > maxNameBytes || strings.ContainsFunc(s.Name, unprintable) {
		return fmt.Errorf("a store's name is 1 to %d ASCII characters without spaces, and not %q", maxNameBytes, s.Name)
	}
	if !s.isScreened() && len(strings.Join(s.Prefixes, ",")) > maxPrefixesBytes {
		return fmt.Errorf("the prefixes that stay together may take %d bytes in all; put the others in braces, as in {acme}", maxPrefixesBytes)
	}
	for i, prefix := range s.Prefixes {
		if prefix == "" {
			return errors.New("an empty prefix would put every key in one slot")
		}
		if i > 0 && (prefix < s.Prefixes[i-1] || strings.HasPrefix(prefix, s.Prefixes[i-1])) {
			return fmt.Errorf("the prefix %q also covers %q", s.Prefixes[i-1], prefix)
		}
	}
	return nil
}

// OfKey returns a stored key's slot, which is the same in every database. Unless the key
// has one of the store's prefixes, that is the slot which Redis gives it.
func (s *Store) OfKey(key []byte) Slot {
	_, name := command.SplitKey(key)
	hashed, _ := s.hashedPart(name)
	return Slot(crc16(hashed) % Count)
}

// KeepsTogether reports whether all keys that start with a prefix have one slot, whatever follows.
func (s *Store) KeepsTogether(prefix []byte) bool {
	_, final := s.hashedPart(prefix)
	return final
}

// hashedPart also reports whether it would be the same for any longer name.
func (s *Store) hashedPart(name []byte) (part []byte, final bool) {
	if length := s.prefixLength(name); length > 0 {
		name, final = name[:length], true
	}
	if open := bytes.IndexByte(name, '{'); open >= 0 {
		if length := bytes.IndexByte(name[open+1:], '}'); length > 0 {
			return name[open+1:][:length], true
		}
	}
	return name, final
}

// prefixLength is zero for a name with none. Only the last prefix that does not sort after the name can start it.
func (s *Store) prefixLength(name []byte) int {
	for low, high := 0, len(s.Prefixes); low < high; {
		middle := (low + high) / 2
		prefix := s.Prefixes[middle]
		switch head := name[:min(len(name), len(prefix))]; {
		case string(head) == prefix:
			return len(prefix)
		case string(head) < prefix:
			high = middle
		default:
			low = middle + 1
		}
	}
	return 0
}

// Of returns the slot of a valid command's keys. An id goes with the command that it guards.
func (s *Store) Of(cmd command.Command) Slot {
	if kind, key, _ := command.Common(cmd); kind != 0 {
		return s.OfKey(key)
	}
	r := cmd.Body()
	if cmd.IsForEveryGroup() || cmd.IsAcknowledgement() {
		return Every
	}
	found := Any
	for op := (command.Op{}); r.NextOp(&op); {
		switch {
		case op.Kind == command.KindForget && !cmd.IsCommit():
			return Crossed // it would miss the id in any other group
		case !op.Kind.NamesID():
			found = found.With(s.OfKey(op.Key))
		}
	}
	return found
}

// With returns the slot of a transaction of two commands.
func (a Slot) With(b Slot) Slot {
	switch {
	case a > Any || b > Any || a != b && a != Any && b != Any:
		return Crossed
	default:
		return min(a, b)
	}
}

// crcTables are for CRC-16/XMODEM, whose polynomial is 0x1021. Table n is for a byte with n more behind it.
var crcTables = func() (t [8][256]uint16) {
	for b := range 256 {
		crc := uint16(b) << 8
		for n := range t {
			for range 8 {
				crc = crc<<1 ^ crc>>15*0x1021
			}
			t[n][b] = crc
		}
	}
	return t
}()

// crc16 takes eight bytes at a step, since their lookups then do not wait for each other.
func crc16(data []byte) (crc uint16) {
	t := &crcTables
	for ; len(data) >= 8; data = data[8:] {
		crc = t[7][byte(crc>>8)^data[0]] ^ t[6][byte(crc)^data[1]] ^ t[5][data[2]] ^ t[4][data[3]] ^
			t[3][data[4]] ^ t[2][data[5]] ^ t[1][data[6]] ^ t[0][data[7]]
	}
	for _, b := range data {
		crc = crc<<8 ^ t[0][byte(crc>>8)^b]
	}
	return crc
}
