package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/offline"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
)

// Salvage gets the newest state that a stopped replica's folder knows to be agreed. It
// is for a cluster that has lost its majority for good, and so can take no checkpoint.
type Salvage struct {
	Dir string
	// Partial makes do with what comes before any damage in the log.
	Partial bool
	// Skip has the places of steps at which replicas halt.
	Skip []string
}

// To stores that state at path. The log is replayed in a copy beside it.
func (s Salvage) To(path string, progress Progress) (Summary, error) {
	if err := offline.Inspect(s.Dir, func(*checkpoint.Store) error { return nil }); err != nil {
		return Summary{}, err
	}
	to, err := openDestination(path)
	if err != nil {
		return Summary{}, err
	}
	defer to.close()
	scratch, err := to.scratchFolder()
	if err != nil {
		return Summary{}, err
	}
	defer os.RemoveAll(scratch)
	copied, err := offline.CopyWithLog(s.Dir, scratch, s.Skip...)
	halt, halted := errors.AsType[*shared.Halt](copied.Damage)
	switch {
	case err != nil:
		return Summary{}, fmt.Errorf("cannot replay the log in a copy of the folder: %w", err)
	case halted && halt.Place != "":
		return Summary{}, fmt.Errorf("%w. To do without it, give --skip %s", halt, strings.Join(append(s.Skip, halt.Place), ","))
	case copied.Damage != nil && !s.Partial:
		return Summary{}, fmt.Errorf("%w. Salvage another folder, or give --partial to do without the commands from the damage on", copied.Damage)
	case copied.Damage != nil:
		fmt.Fprintln(os.Stderr, "the newest commands may be missing:", copied.Damage)
	}
	summary, err := storeSaved(scratch, lagInFolder(copied.Lag), to, progress)
	if err == nil && copied.Lag == clock.UnknownLag {
		fmt.Fprintln(os.Stderr, "the folder does not say whether the cluster's time lagged; if it did, give that to --rewind, as a negative time")
	}
	return summary, err
}

func storeSaved(dir string, lag lag, to *destination, progress Progress) (summary Summary, err error) {
	err = offline.Inspect(dir, func(saved *checkpoint.Store) error {
		v := saved.View()
		if v.Head.ID == 0 || v.Hollow {
			return errors.New("the folder holds no checkpoint")
		}
		if cover, err := paxos.ParseCover(v.Head.Cover); err == nil && cover.Identity.Cluster == 0 && to.replacesAFile() {
			// That file may be the one that it was made from, which the other followers need.
			return fmt.Errorf("no replica has served from this folder since a 'promote' or 'restore' made it, so %s is left as it is. Go on with the file that it was made from, or name a new one", to.path)
		}
		r, w := io.Pipe()
		var writing sync.WaitGroup
		writing.Go(func() { w.CloseWithError(saved.Salvage(w)) })
		defer writing.Wait()
		defer r.Close()
		summary, err = to.store(io.MultiReader(bytes.NewReader(lag.preamble()), r), progress)
		return err
	})
	return summary, err
}
