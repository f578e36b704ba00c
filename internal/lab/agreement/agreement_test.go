//go:build !race

package agreement

import (
	"cmp"
	"flag"
	"fmt"
	"regexp"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/agreement/player"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/draft"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

var (
	histories    = flag.Uint64("histories", 0, "how many random histories to follow, instead of the usual number")
	firstHistory = flag.Uint64("first-history", 0, "the seed of the first")
)

const shortHistories, longHistories, eras = 200, 2500, 40

func TestReplicasAgree(t *testing.T) {
	count := uint64(longHistories)
	if testing.Short() {
		count = shortHistories
	}
	followMany(t, cmp.Or(*histories, count), newWorld)
}

func followMany(t *testing.T, count uint64, newWorld func(seed uint64, t *tools) *world) {
	workers := uint64(runtime.GOMAXPROCS(0))
	trace := func(...any) {}
	if count == 1 {
		trace = func(words ...any) { t.Log(shorten(fmt.Sprintln(words...))) }
	}
	var group sync.WaitGroup
	for worker := range min(workers, count) {
		group.Go(func() {
			tools := &tools{draft: draft.New()}
			for i := worker; i < count && !t.Failed(); i += workers {
				if err := follow(newWorld(*firstHistory+i, tools), trace); err != nil {
					t.Errorf("history %d: %.3000s", *firstHistory+i, shorten(err.Error()))
				}
			}
		})
	}
	group.Wait()
}

var padding = regexp.MustCompile(`k{8,}|(6b){8,}|t{8,}|(74){8,}`)

func shorten(text string) string {
	return padding.ReplaceAllStringFunc(strings.TrimSpace(text), func(run string) string { return fmt.Sprintf("<%d>", len(run)) })
}

// follow gives a history to the original and to another replica, which now and then is away for some eras.
func follow(w *world, trace func(...any)) (err error) {
	r := newReplica(w)
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("a panic: %v\n%s", cause, debug.Stack())
		}
		w.original.Close()
		r.Close()
	}()
	var opening []logged
	for _, c := range w.opening() {
		opening = append(opening, w.run(c))
	}
	err = r.follow(opening)
	for i, away := 0, false; i < eras && err == nil; i++ {
		if i > 0 && !away && w.IntN(15) == 0 {
			away = true
			w.original.TakeChanges()
		}
		era := w.era()
		b := w.endEra(!away) // an update needs the same format and slots
		for _, l := range era {
			trace(l.timing.Stamp-epoch, l.timing.Delay, l.command.Kind() == command.KindConditional, claim.Bare(l.command), l.want)
		}
		trace("barrier", b.stamp-epoch, "format", b.format, b.ownership.Stage(), "away", away)
		want := player.MemoryOf(w.original, w.config.SavedChunks()).Filtered(entry.FilterForState(w.original.Moment()))
		if !away {
			err = r.followEra(w.reordered(era), b, want)
		} else if away = w.IntN(2) == 0; !away {
			err = r.catchUp(want)
		}
	}
	return err
}

func (r *replica) followEra(order []logged, b barrier, want player.Saved) error {
	if err := r.follow(order); err != nil {
		return err
	}
	if err := r.pass(b, want); err != nil {
		return err
	}
	return r.idle()
}
