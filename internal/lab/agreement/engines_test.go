//go:build !race

package agreement

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/agreement/player"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/draft"
)

var (
	reference = flag.String("reference", "", "compare the engine with that of this commit, in all formats, instead of the last release")
	except    = flag.String("except", "^$", "with a reference, a pattern of the observations that are meant to differ, such as 'room in memory'")
)

const engineHistories = 1500

// Replicas of the last release run beside this one, and each opens what the other has saved.
func TestEnginesAgree(t *testing.T) {
	longtest.Mark(t)
	before := ranAhead.Load()
	compareEngines(t, cmp.Or(*histories, engineHistories), regexp.MustCompile(*except), newBroadWorld)
	requireLanesRan(t, before)
}

func compareEngines(t *testing.T, count uint64, excepted *regexp.Regexp, newWorld func(seed uint64, newest format.Number, t *tools) *world) {
	release := localtest.Previous()
	if *reference != "" {
		release = localtest.Commit(*reference, format.Supported.Newest)
	}
	program := buildPlayer(t, release.Source(t))
	workers := uint64(runtime.GOMAXPROCS(0))
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	var group sync.WaitGroup
	for worker := range min(workers, count) {
		other := startPlayer(t, program)
		group.Go(func() {
			tools := &tools{draft: draft.New()}
			for i := worker; i < count && !t.Failed(); i += workers {
				seed := *firstHistory + i
				h, err := newWorld(seed, release.Newest, tools).history(seed)
				if count == 1 {
					t.Log(describe(h))
				}
				if err == nil {
					err = playBoth(h, newCrew(seed).Equip, other, seed%2 == 0, excepted)
				}
				if err != nil {
					t.Errorf("history %d, beside %s: %.3000s", seed, release.Version, shorten(err.Error()))
				}
			}
		})
	}
	group.Wait()
}

// buildPlayer puts package player into another source. A commit that has that package keeps its engine.go.
func buildPlayer(t *testing.T, source localtest.Source) (program string) {
	const pkg = "internal/lab/agreement/player"
	dir, own := filepath.Join(source.Dir, pkg), os.DirFS("player")
	engine, err := os.ReadFile(filepath.Join(dir, "engine.go"))
	if _, missing := os.Stat(filepath.Join(source.Dir, "internal/state/quota/entry")); missing != nil {
		engine, err = fs.ReadFile(own, "testdata/engine-0.3.go")
	} else if err != nil {
		engine, err = fs.ReadFile(own, "engine.go")
	}
	if err := cmp.Or(err, os.RemoveAll(dir), os.CopyFS(dir, own), os.WriteFile(filepath.Join(dir, "engine.go"), engine, 0o666)); err != nil {
		t.Fatal(err)
	}
	return source.Build(t, "./"+pkg+"/testdata/main.go")
}

type play func(player.History) (player.Record, error)

func startPlayer(t *testing.T, program string) play {
	cmd := exec.Command(program)
	cmd.Stderr, cmd.Env = os.Stderr, append(os.Environ(), "GOMAXPROCS=1", "GOGC=1000")
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := cmp.Or(inErr, outErr, cmd.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cmp.Or(in.Close(), cmd.Wait()); err != nil {
			t.Errorf("the other engine: %v", err)
		}
	})
	histories, records := gob.NewEncoder(in), gob.NewDecoder(out)
	return func(h player.History) (r player.Record, err error) {
		if err = histories.Encode(h); err == nil {
			err = records.Decode(&r)
		}
		return r, err
	}
}

// playBoth lets the second engine restart from the disks of the first.
func playBoth(h player.History, equip func(*quota.Config), other play, oursFirst bool, excepted *regexp.Regexp) (err error) {
	var ours, theirs player.Record
	if oursFirst {
		ours = player.Play(h, equip)
		h.Disks = ours.Disks
	}
	if theirs, err = other(h); err != nil {
		return fmt.Errorf("the other engine has ended: %w", err)
	}
	if !oursFirst {
		h.Disks = theirs.Disks
		ours = player.Play(h, equip)
	}
	for i := range max(len(ours.Seen), len(theirs.Seen)) {
		got, want := seenAt(ours, i), seenAt(theirs, i)
		if err := differ(got, want); err != nil && (got.What != want.What || !excepted.MatchString(got.What)) {
			return fmt.Errorf("at step %d, %w", min(got.Step, want.Step), err)
		}
	}
	return nil
}

func seenAt(r player.Record, i int) player.Observation {
	if i < len(r.Seen) {
		return r.Seen[i]
	}
	return player.Observation{Step: r.Seen[len(r.Seen)-1].Step, What: "the end"}
}

func differ(got, want player.Observation) error {
	switch {
	case got.What != want.What || got.Step != want.Step:
		return fmt.Errorf("here comes %s %s, and there %s %s", got.What, got.Text, want.What, want.Text)
	case !bytes.Equal(got.Reply, want.Reply):
		return fmt.Errorf("a reply differs: %v gives %v, and there %v", claim.Bare(got.Command), got.Reply, want.Reply)
	case got.Text != want.Text:
		return fmt.Errorf("the engines differ in %s: here %s, and there %s", got.What, linesBeyond(got.Text, want.Text), linesBeyond(want.Text, got.Text))
	}
	return player.Compare(got.What, got.State, want.State)
}

func linesBeyond(text, other string) string {
	others := strings.Split(other, "\n")
	return strings.Join(slices.DeleteFunc(strings.Split(text, "\n"), func(line string) bool { return slices.Contains(others, line) }), "\n")
}

// history runs the world to its end, and closes it.
func (w *world) history(seed uint64) (h player.History, err error) {
	h = player.History{
		Secret: fmt.Sprint(seed), Format: w.inForce.format,
		Chunks: w.config.Chunks, FeedBytes: w.config.FeedBytes, SessionHorizon: w.config.SessionHorizon, OffHeap: w.config.OffHeap,
	}
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("a panic: %v\n%s", cause, debug.Stack())
		}
		w.original.Close()
	}()
	if w.newest == format.Nine {
		w.avoids = (&version03{w, map[string]map[string]bool{}}).avoids
	}
	if w.IntN(6) > 0 {
		h.Steps = w.jobs(w.runAll(w.opening()))
	} else { // holds of that format keep their old rules
		h.Format = format.Eight
		w.original.Close()
		w.original = w.newMachine(w.config, settings{format: h.Format})
		h.Steps = append(w.jobs(w.runAll(w.inFormat8())), stepOf(w.endEra(false)))
	}
	for range eras / min(w.crowd, 4) {
		if w.crowd > 1 && w.IntN(20) == 0 {
			h.Steps = append(h.Steps, w.jobs(w.runAll(w.massOfHolds()))...)
		}
		h.Steps = append(h.Steps, w.jobs(w.era())...)
		h.Steps = append(h.Steps, stepOf(w.endEra(true)))
		for range w.IntN(4) {
			h.Steps = append(h.Steps, w.chore(player.Merge))
		}
	}
	h.Steps = append(h.Steps, player.Step{Action: player.Cut}, player.Step{Action: player.Count}, player.Step{Action: player.Browse, Stamp: w.now})
	return h, nil
}

func (w *world) runAll(commands []command.Command) (log []logged) {
	for _, c := range commands {
		if c.Validate() == nil && (w.avoids == nil || !w.avoids(c)) {
			log = append(log, w.run(c))
		}
	}
	return log
}

func stepOf(b barrier) player.Step {
	return player.Step{Action: player.Barrier, Stamp: b.stamp, Format: b.format, Ownership: b.ownership.Encode()}
}

// jobs groups commands into batches and those into jobs, with chores between them.
func (w *world) jobs(log []logged) (steps []player.Step) {
	for len(log) > 0 {
		size := 1 + w.IntN(min(len(log), among(w, 1, 4, 200)))
		var job []player.Batch
		for i, l := range log[:size] {
			if i == 0 || l.timing != log[i-1].timing {
				job = append(job, player.Batch{Stamp: l.timing.Stamp, Delay: l.timing.Delay, Answered: w.IntN(8) > 0})
			}
			job[len(job)-1].Commands = append(job[len(job)-1].Commands, l.command)
		}
		log, steps = log[size:], append(steps, player.Step{Action: player.Apply, Batches: job})
		if w.IntN(6) == 0 {
			steps = append(steps, w.chore(player.Sweep))
		}
	}
	return steps
}

func (w *world) chore(also player.Action) player.Step {
	return player.Step{Action: among(w, also, player.Sweep, player.Count, player.Browse, player.Cut, player.Cut, player.Restart), Stamp: w.stamp()}
}

func describe(h player.History) string {
	var text strings.Builder
	for i, s := range h.Steps {
		fmt.Fprintf(&text, "\nstep %d: %s", i, s.Action)
		if s.Action == player.Barrier {
			fmt.Fprint(&text, " at ", s.Stamp-epoch, " in format ", s.Format)
		}
		for _, b := range s.Batches {
			for _, c := range b.Commands {
				fmt.Fprint(&text, "\n\t", b.Stamp-epoch, " ", b.Delay, " conditional=", c.Kind() == command.KindConditional, " ", claim.Bare(c))
			}
		}
	}
	return shorten(text.String())
}
