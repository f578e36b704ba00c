package script

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	"github.com/tallyhouse/tallyhouse/internal/state/script/lua"
	"github.com/tallyhouse/tallyhouse/internal/state/script/values"
)

// Reach says which keys a script may use, as far as its source shows.
type Reach uint8

const (
	// UnknownReach is that of a script whose source has not been looked at.
	UnknownReach Reach = iota
	// DeclaredKeys is that of a script that is sure to use only its KEYS.
	DeclaredKeys
	// AnyKeys is that of any other script. It is said to roam.
	AnyKeys
)

// ReachOf parses a script, which takes up to a few milliseconds.
func ReachOf(source []byte) Reach {
	if lua.KeepsToKeys(source, findKeys) {
		return DeclaredKeys
	}
	return AnyKeys
}

// findKeys is a lua.KeyFinder. An id counts as a key.
func findKeys(args [][]byte, more bool) (places []int, ok bool) {
	if len(args) == 0 || args[0] == nil {
		return nil, false
	}
	plain, onValues := syntax.Lookup(args[0]), values.Lookup(args[0])
	// Three more arguments stand for any number, since keys are at most two apart.
	padded := append(slices.Clip(args), nil, nil, nil)
	switch {
	case onValues != nil:
		return onValues.KeyPlaces(padded)
	case plain == nil || plain.StandsAlone:
		return nil, true // it takes no key, or is refused
	case plain.Name == "th.forget":
		return []int{1}, true
	case plain.Name == "th.once":
		const innerAt = 3
		places, ok = findKeys(args[min(innerAt, len(args)):], more)
		for i := range places {
			places[i] += innerAt
		}
		return append(places, 1), ok
	case plain.Name == "th.spend":
		places, end := findSources(args, 1)
		return places, end >= len(args) && !more
	case plain.Name == "th.all":
		places, ok = findKeysOfChecks(args)
		return places, ok && !more
	}
	first, last, step := syntax.KeyPositions(plain.Syntax)
	if step == 0 {
		return nil, false
	}
	return (&values.Command{FirstKey: first, LastKey: last, KeyStep: step}).KeyPlaces(padded)
}

// findKeysOfChecks is for TH.ALL, each of whose checks is written as the command of that name.
func findKeysOfChecks(args [][]byte) (places []int, ok bool) {
	for at := 1; at < len(args); {
		check := syntax.Lookup(append([]byte("th."), args[at]...))
		switch {
		case syntax.Is(args[at], "BURST"):
			at += 2
		case check == nil:
			return nil, false
		case check.Name == "th.spend":
			var sources []int
			sources, at = findSources(args, at+1)
			places = append(places, sources...)
		default:
			places, at = append(places, at+1), at+max(check.Arity, -check.Arity)
		}
	}
	return places, true
}

// findSources is for a SPEND whose first key is at an index. It ends at the first word that is not known to be one of its options.
func findSources(args [][]byte, first int) (places []int, end int) {
	places = []int{first}
	for end = first + 2; end < len(args); {
		switch {
		case syntax.Is(args[end], "THEN"):
			places, end = append(places, end+1), end+2
		case syntax.Is(args[end], "PLAN"):
			end += 2
		case syntax.Is(args[end], "UPTO"):
			end++
		default:
			return places, end
		}
	}
	return places, end
}
