package history

import (
	"hash/maphash"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A span is a moment that is only known to lie between two times.
type span struct{ from, to time.Duration }

// An entry is a key, a hold, an id, or a connection's watch on a key.
type entry struct {
	kind  string // as TYPE says, or "hold", "settled hold", "id", "watch" or "spoiled watch"
	value string // a collection's items have spaces between them
	end   span   // zero if it lasts
}

func (e entry) lasts() bool     { return e.end == span{} }
func (e entry) isLimiter() bool { return e.kind == "bucket" || e.kind == "window" }
func (e entry) isCounter() bool { return e.kind == "string" && IsInt(e.value) }

// A state has entries by name. A hold's name is "key/hold", and a watch's is "key?number".
type state map[string]entry

func holdName(key, hold string) string { return key + "/" + hold }

// keyOf gives the key whose commands can tell that an entry has ended.
func keyOf(name string) string {
	key, _, _ := strings.Cut(name, "/")
	return key
}

func (s state) has(name string) bool {
	_, ok := s[name]
	return ok
}

func (s state) dropHolds(key string) {
	maps.DeleteFunc(s, func(name string, e entry) bool { return e.kind == "hold" && keyOf(name) == key })
}

func (s state) hasHolds(key string) bool {
	for name, e := range s {
		if e.kind == "hold" && keyOf(name) == key {
			return true
		}
	}
	return false
}

func (s state) remove(key string) {
	delete(s, key)
	s.dropHolds(key)
}

// store changes a value and keeps its end. No collection is empty.
func (s state) store(key, kind, value string) {
	s[key] = entry{kind, value, s[key].end}
	if value == "" {
		delete(s, key)
	}
}

func (s state) number(key string) int { return Int(s[key].value) }

func (s state) add(key string, n int) { s.store(key, "string", strconv.Itoa(s.number(key)+n)) }

// lapse does what time does to an entry.
func (s state) lapse(name string) {
	if e := s[name]; e.kind == "hold" {
		s.add(keyOf(name), Int(e.value))
	}
	s.remove(name)
}

// canTell reports whether a request may depend on whether an entry has ended. Only a reserve of its name sees a settled hold.
func (r *Request) canTell(name string, e entry) bool {
	if e.kind != "settled hold" {
		return slices.Contains(r.Keys, keyOf(name))
	}
	return slices.ContainsFunc(r.Commands, func(words []string) bool {
		i := max(slices.Index(words, "TH.RESERVE"), slices.Index(words, "RESERVE"))
		return i >= 0 && holdName(words[i+1], words[i+2]) == name
	})
}

// aged returns each state that a request can meet at a moment. An entry
// whose end overlaps that moment may be there or not.
func (s state) aged(r *Request, at span) []state {
	all := []state{maps.Clone(s)}
	for name, e := range s {
		if e.lasts() || e.end.from > at.to || !r.canTell(name, e) {
			continue
		}
		for _, next := range all {
			if next.has(name) && e.end.to >= at.from {
				all = append(all, maps.Clone(next))
			}
			next.lapse(name)
		}
	}
	return all
}

var hashSeed = maphash.MakeSeed()

func (s state) hash() (sum uint64) {
	type named struct {
		string
		entry
	}
	for name, e := range s {
		sum ^= maphash.Comparable(hashSeed, named{name, e})
	}
	return sum
}

// appearance is what a watch remembers of a key.
func (s state) appearance(key string) string { return s[key].kind + ":" + s[key].value }

// spoilWatches notes each change, so that undoing it later does not help.
func (s state) spoilWatches() {
	for name, e := range s {
		if key, _, _ := strings.Cut(name, "?"); e.kind == "watch" && e.value != s.appearance(key) {
			s[name] = entry{kind: "spoiled watch"}
		}
	}
}

// A moment is a state to which one request is being applied.
type moment struct {
	state
	at span
}

func (m moment) clone() moment { return moment{maps.Clone(m.state), m.at} }

// after is the end of what begins now, and lives for so many milliseconds.
func (m moment) after(ms string) span {
	life := time.Duration(Int(ms)) * time.Millisecond
	return span{m.at.from + life, m.at.to + life}
}

// apply changes the state as the request does, and says whether the recorded reply is the model's.
func (m moment) apply(r *Request, watchMayMiss bool) bool {
	if r.WatchID != 0 {
		name, now := r.Keys[0]+"?"+strconv.Itoa(r.WatchID), entry{kind: "watch", value: m.appearance(r.Keys[0])}
		if r.Form == Watch {
			m.state[name] = now
			return true
		}
		then := m.state[name]
		delete(m.state, name)
		if r.Reply == "nil" {
			return true // EXEC may decline needlessly
		}
		if then != now && !watchMayMiss {
			return false
		}
	}
	var replies []string
	for _, c := range r.Commands {
		replies = append(replies, m.run(c...))
	}
	m.spoilWatches()
	return r.Outcome != Answered || fits(replyTo(r.Form, replies), r.Reply)
}

func replyTo(form Form, replies []string) string {
	switch form {
	case Multi, Script, RoamingScript:
		return Array(replies...)
	case FailingScript:
		return "-MINE"
	case GRPC:
		return Bit(isGranted(replies[0]))
	}
	return replies[0]
}
