package sim

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
)

// This is off because it prints every step; turn it on to follow a story that has failed. There is no gain to measure, and no
// journal entry.
var narrate = flag.Bool("narrate", false, "narrate the stories")

// TestStories runs the races in testdata. testdata/README.md has the verbs.
func TestStories(t *testing.T) {
	entries, err := os.ReadDir("testdata")
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		if name, ok := strings.CutSuffix(entry.Name(), ".txt"); ok {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				datadriven.RunTest(t, "testdata/"+entry.Name(), tell)
			})
		}
	}
}

// story is a cluster in which nothing goes wrong except by hand.
type story struct {
	*world
	named map[string]*request
	// last is the connection of the last command sent.
	last    *conn
	loading bool
	shelved *disktest.Memory
	// shelvedMarker is that machine's marker of the same moment.
	shelvedMarker marker.Memory
	watched       *transcript
	out           strings.Builder
}

func tell(t *testing.T, d *datadriven.TestData) string {
	s := newStory(shapeOf(d))
	s.play(t, func() { s.do(strings.Split(d.Input, "\n")...) })
	return s.out.String()
}

// do runs lines of a story.
func (s *story) do(lines ...string) {
	for _, line := range lines {
		if words := strings.Fields(line); len(words) > 0 && words[0] != "#" && s.err == nil {
			s.tracef("> %s", strings.TrimSpace(line))
			verbs[words[0]](s, words[1:])
		}
	}
}

func shapeOf(d *datadriven.TestData) shape {
	s := plainShape(5)
	for _, arg := range d.CmdArgs {
		settings[arg.Key](&s, arg.Vals[0])
	}
	return s
}

var settings = map[string]func(s *shape, value string){
	"replicas":         func(s *shape, v string) { s.replicas = int(number(v)) },
	"format":           func(s *shape, v string) { s.foundedIn = format.Number(number(v)) },
	"chunks":           func(s *shape, v string) { s.chunks = int(number(v)) },
	"log":              func(s *shape, v string) { s.logBytes = number(v) },
	"changes":          func(s *shape, v string) { s.changesBytes = number(v) },
	"checkpoint-every": func(s *shape, v string) { s.checkpointBytes = number(v) },
	"cleanup-pace":     func(s *shape, v string) { s.cleanupPace = number(v) },
	"scrub-every":      func(s *shape, v string) { s.scrubPeriod = duration(v) },
	"election-timeout": func(s *shape, v string) { s.electionTimeout, s.leastSilence = duration(v), duration(v) },
	"strict-start":     func(s *shape, v string) { s.strictStart = v == "true" },
	"session-horizon":  func(s *shape, v string) { s.sessionHorizon = duration(v) },
}

func newStory(s shape) *story {
	var trace io.Writer
	if *narrate {
		trace = os.Stdout
	}
	w := newWorld(s, rand.New(rand.NewPCG(1, 1)), trace)
	w.unattended = true
	return &story{world: w, named: map[string]*request{}}
}

// play founds the cluster and runs the plot. Then it heals everything and makes
// all the checks that a random seed gets, whatever the story is about.
func (s *story) play(t *testing.T, plot func()) {
	t.Helper()
	defer func() {
		if p := recover(); p != nil {
			s.failf("panic: %v\n%s", p, debug.Stack())
		}
		if s.err != nil {
			t.Fatalf("%s%v", s.out.String(), s.err)
		}
	}()
	s.setScene()
	plot()
	if s.loading = false; s.err == nil {
		s.healAll()
		s.finish()
	}
}

// setScene leaves a quiet cluster with replica 0 as its coordinator. A founding
// election may go to anybody, but a later one goes to the lowest id.
func (s *story) setScene() {
	s.heal(s.machines)
	s.requireAnswers(s.machines)
	if first := s.coordinator(); first != s.machines[0] {
		s.runFor(2 * s.electionTimeout)
		first.kill()
		s.until([]string{"coordinator", "0"})
		first.start()
		s.requireAnswers(s.machines)
	}
	s.runFor(2 * s.electionTimeout)
}

// timeout is how long a story waits for something that should happen.
const timeout = 3 * time.Second

// waitFor is runUntil with a finer step, so that a race can be timed from it.
func (s *story) waitFor(condition func() bool) bool {
	for end := s.now + timeout; s.err == nil && s.now < end; s.runFor(ms / 4) {
		if condition() {
			return true
		}
	}
	return false
}

func (s *story) printf(format string, args ...any) { fmt.Fprintf(&s.out, format+"\n", args...) }

// some reads a set of replicas: digits, as in 034, or * for all, or "coordinator".
func (s *story) some(word string) (machines []*machine) {
	for _, m := range s.machines {
		if word == "*" || word == "coordinator" && m == s.coordinator() || strings.Contains(word, strconv.Itoa(m.id)) {
			machines = append(machines, m)
		}
	}
	return machines
}

func (s *story) one(word string) *machine { return s.machines[number(word)] }

func number(word string) int64 { return must(strconv.ParseInt(word, 10, 64)) }

func duration(word string) time.Duration { return must(time.ParseDuration(word)) }
