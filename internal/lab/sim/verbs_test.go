package sim

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

type verb func(s *story, words []string)

var verbs = map[string]verb{
	"cut":       onLinks(func(s *story, from, to int) { s.links[from][to].cut = true }),
	"hold":      onLinks(func(s *story, from, to int) { s.links[from][to].held = true }),
	"slow":      onLinks(func(s *story, from, to int) { s.links[from][to].slow = 5 * ms }),
	"mend":      onLinks(func(s *story, from, to int) { s.mend(from, to) }),
	"lag":       (*story).lag,
	"partition": (*story).partition,

	"crash":      onMachines((*machine).crash),
	"kill":       onMachines((*machine).kill),
	"vouch":      func(s *story, words []string) { s.vouchFor(s.some(words[0])) },
	"start":      onMachines((*machine).start),
	"restart":    onMachines(func(m *machine) { m.crash(); m.start() }),
	"wipe":       onMachines((*machine).wipe),
	"truncate":   onMachines(func(m *machine) { m.crash(); m.dropOldLog(); m.start() }),
	"pause":      onMachines(func(m *machine) { m.process.paused = true }),
	"resume":     onMachines(func(m *machine) { m.process.resume() }),
	"checkpoint": onMachines(askForCheckpoint),
	"miscount":   onMachines(miscount),
	"rot":        onMachines(rot),
	"activate":   (*story).activate,
	"stall":      (*story).stall,
	"swap":       (*story).swap,
	"shelve":     (*story).shelve,
	"unshelve":   (*story).unshelve,
	"shrink":     (*story).shrink,
	"changes":    func(s *story, words []string) { s.changesBytes = number(words[0]) },

	"wait":  func(s *story, words []string) { s.runFor(duration(words[0])) },
	"until": (*story).until,

	"send":     (*story).sendNamed,
	"pipeline": (*story).pipeline,
	"copy":     (*story).sendCopy,
	"ask":      (*story).ask,
	"repeat":   (*story).repeat,
	"load":     (*story).load,

	"watch":       (*story).watch,
	"messages":    (*story).messages,
	"replies":     (*story).replies,
	"delays":      (*story).delays,
	"orders":      (*story).orders,
	"saved":       (*story).saved,
	"incarnation": (*story).incarnation,
	"evidence":    (*story).evidence,
	"coordinator": (*story).nameCoordinator,
}

// onLinks reads "01 > 234", or "01 <> 234" for both ways.
func onLinks(act func(s *story, from, to int)) verb {
	return func(s *story, words []string) {
		left, right := s.some(words[0]), s.some(words[2])
		leads := func(from, to int) bool {
			return slices.Contains(left, s.machines[from]) && slices.Contains(right, s.machines[to])
		}
		s.eachLink(func(from, to int) {
			if leads(from, to) || words[1] == "<>" && leads(to, from) {
				act(s, from, to)
			}
		})
	}
}

// lag reads "4 <> * 50ms".
func (s *story) lag(words []string) {
	onLinks(func(s *story, from, to int) { s.links[from][to].slow = duration(words[3]) })(s, words)
}

func (s *story) partition(sides []string) {
	s.eachLink(func(from, to int) {
		if slices.ContainsFunc(sides, func(side string) bool {
			return slices.Contains(s.some(side), s.machines[from]) && slices.Contains(s.some(side), s.machines[to])
		}) {
			s.mend(from, to)
		} else {
			s.links[from][to] = link{cut: true}
		}
	})
}

func onMachines(act func(*machine)) verb {
	return func(s *story, words []string) {
		for _, m := range s.some(words[0]) {
			act(m)
		}
	}
}

// swap takes a replica's disk out, and puts in the one that it took out last,
// or else an empty one.
func (s *story) swap(words []string) {
	m := s.one(words[0])
	m.crash()
	m.disk, s.shelved = cmp.Or(s.shelved, disktest.NewMemory()), m.disk
	m.damaged, m.spoiled = true, true
}

func (s *story) shelve(words []string) {
	m := s.one(words[0])
	s.shelved, s.shelvedMarker = m.disk.Clone(), m.marker
}

// unshelve reads "2" or "2 with its marker", and puts the copy back without a reboot.
func (s *story) unshelve(words []string) {
	m := s.one(words[0])
	if m.disk, m.damaged, m.spoiled = s.shelved, true, true; len(words) > 1 {
		m.marker = s.shelvedMarker
	}
}

// shrink reads "4 32768", and gives a replica an empty disk with so small a log.
func (s *story) shrink(words []string) {
	m := s.one(words[0])
	m.wipe()
	m.logBytes = number(words[1])
}

func askForCheckpoint(m *machine) {
	p := m.process
	p.do(func() { p.node.WantCheckpoint() })
}

// rot overwrites the saved state under a running replica.
func rot(m *machine) {
	m.spoiled = true
	for _, name := range must(m.disk.List()) {
		if strings.HasPrefix(name, "state-") {
			f := must(m.disk.Open(name))
			must(f.WriteAt(make([]byte, must(f.Size())), 0))
		}
	}
}

// stall reads "log 34 50ms", "snapshots 4 1s", "reads 1 1s" or "executor 2 1s".
func (s *story) stall(words []string) {
	for _, m := range s.some(words[1]) {
		until := map[string]*time.Duration{
			"log": &m.diskStalledUntil, "snapshots": &m.snapshotsStalledUntil, "reads": &m.readsStalledUntil,
			"executor": &m.executorStalledUntil,
		}
		*until[words[0]] = s.now + duration(words[2])
	}
}

var states = map[string]func(replica.Status) bool{
	"activated":   func(s replica.Status) bool { return s.Format == format.Supported.Newest },
	"ready":       func(s replica.Status) bool { return s.Ready },
	"coordinator": func(s replica.Status) bool { return s.Coordinator },
	"named":       func(s replica.Status) bool { return s.Incarnation > 0 },
	"member":      func(s replica.Status) bool { return s.Role == replica.RoleVoter },
}

// until reads "ready 34", or "someone" and a rare path that is yet to be taken.
func (s *story) until(words []string) {
	path := strings.Join(words[1:], " ")
	before := s.reached[path]
	if !s.waitFor(func() bool {
		if words[0] == "someone" {
			return s.reached[path] > before
		}
		return !slices.ContainsFunc(s.some(words[1]), func(m *machine) bool { return !states[words[0]](m.process.node.Status()) })
	}) {
		s.failf("waited in vain until %s %s:%s", words[0], path, s.describe())
	}
}
