package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
)

// A transcript is what the replicas have sent to each other, and to their clients.
type transcript struct {
	narrator *paxos.Narrator
	start    time.Duration
	// routes says on which links each thing was said, and said lists those things in order.
	routes map[utterance][]hop
	said   []utterance
	// answered holds the requests whose replies have been printed.
	answered map[string]bool
	// repeated holds what has been said on each link.
	repeated map[hop]map[string]bool
}

type hop struct{ from, to int }

type utterance struct {
	at     time.Duration
	phrase string
}

// watch begins a transcript, in a cluster that is at rest.
func (s *story) watch([]string) {
	t := &transcript{routes: map[utterance][]hop{}, answered: map[string]bool{}, repeated: map[hop]map[string]bool{}}
	t.narrator = paxos.NewNarrator(s.coordinator().process.node.Status().Base, s.nameOf)
	decoder := propose.NewDecoder(keyed.Key{})
	s.tap = func(from, to int, data []byte) {
		if frame := must(frames.Parse(bytes.Clone(data), decoder, format.Supported)).Protocol(); frame != nil {
			t.note(s, hop{from, to}, t.narrator.Describe(frame))
		}
	}
	s.runFor(heartbeat) // to learn what every heartbeat repeats
	t.start, t.said, s.watched = s.now, nil, t
}

func (s *story) nameOf(command []byte) string {
	for _, name := range slices.Sorted(maps.Keys(s.named)) {
		if bytes.Equal(s.named[name].command, command) {
			return name
		}
	}
	return "an unnamed command"
}

// note leaves out what only repeats an earlier message on the same link.
func (t *transcript) note(s *story, r hop, phrases []string) {
	if t.repeated[r] == nil {
		t.repeated[r] = map[string]bool{}
	}
	for _, phrase := range phrases {
		if t.repeated[r][phrase] {
			continue
		}
		t.repeated[r][phrase] = true
		if l := s.links[r.from][r.to]; l.cut {
			phrase += "   [lost]"
		} else if l.held || l.slow > 0 {
			phrase += "   [delayed]"
		}
		if u := (utterance{s.now, phrase}); s.machines[r.to].process != nil {
			if t.routes[u] = append(t.routes[u], r); len(t.routes[u]) == 1 {
				t.said = append(t.said, u)
			}
		}
	}
}

// messages prints the transcript since it was last printed.
func (s *story) messages([]string) {
	type line struct {
		at          time.Duration
		route, text string
	}
	var lines []line
	t := s.watched
	for _, name := range slices.Sorted(maps.Keys(s.named)) {
		if r := s.named[name]; r.reply != nil && !t.answered[name] {
			t.answered[name] = true
			lines = append(lines, line{r.answeredAt, "==>", fmt.Sprintf("reply to %s: %s", name, outcome(r))})
		}
	}
	for _, u := range t.said {
		for _, route := range s.summarize(t.routes[u]) {
			lines = append(lines, line{u.at, route, u.phrase})
		}
	}
	slices.SortStableFunc(lines, func(a, b line) int { return cmp.Compare(a.at, b.at) })
	for _, l := range lines {
		s.printf("%5.2f ms  %-10s %s", float64(l.at-t.start)/float64(ms), l.route, l.text)
	}
	t.said = nil
}

// summarize writes some links as "12 > 03". A * is all the other replicas that are running.
func (s *story) summarize(routes []hop) (summary []string) {
	senders := map[string]string{}
	for _, from := range s.machines {
		to, all := "", true
		for _, m := range s.machines {
			if slices.Contains(routes, hop{from.id, m.id}) {
				to += fmt.Sprint(m.id)
			} else if m != from && m.process != nil {
				all = false
			}
		}
		if to != "" && all {
			to = "*"
		}
		if to != "" {
			senders[to] += fmt.Sprint(from.id)
		}
	}
	for to, from := range senders {
		summary = append(summary, from+" > "+to)
	}
	slices.Sort(summary)
	return summary
}
