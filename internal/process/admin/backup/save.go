package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

// saveSeen tries each replica in turn, until one gives a whole backup, and stores that at path.
// It says on standard error whom it is waiting for.
func saveSeen(ctx context.Context, client status.Client, addrs []string, view status.View, path string, alone bool, progress Progress) (Summary, error) {
	to, err := openDestination(path)
	if err != nil {
		return Summary{}, err
	}
	defer to.close()
	to.wantsWholeStore = !alone
	addrs, skipped := client.OfOneCluster(ctx, addrs)
	for _, err := range skipped {
		fmt.Fprintln(os.Stderr, "leaving out", err)
	}
	s := saver{client, to, lagOf(view).preamble(), progress}
	failures := append([]error{errors.New("no replica gave a backup")}, skipped...)
	for _, addr := range addrs {
		fmt.Fprintf(os.Stderr, "waiting for %s to merge a new checkpoint\n", addr)
		summary, err := s.saveFrom(ctx, addr)
		if err == nil || ctx.Err() != nil || !to.takesAnotherTry() {
			return summary, err
		}
		if !strings.Contains(err.Error(), addr) {
			err = fmt.Errorf("%s: %w", addr, err)
		}
		failures = append(failures, client.Explain(err))
	}
	return Summary{}, errors.Join(failures...)
}

// look returns an empty view if nobody answers. The backup's own request will then say why.
func look(ctx context.Context, client status.Client, addrs []string) status.View {
	ctx, cancel := context.WithTimeout(ctx, timeouts.BackupSilent/2)
	defer cancel()
	view, _ := client.Look(ctx, addrs)
	return view
}

// Clusters names those that a backup from these addresses would be of, in order. It leaves out any that does not answer.
func Clusters(ctx context.Context, client status.Client, addrs []string) (names []string) {
	for _, cluster := range look(ctx, client, addrs).Clusters() {
		if report := cluster.FurthestReport(); report != nil {
			names = append(names, report.Cluster)
		}
	}
	slices.Sort(names)
	return names
}

// saver takes one backup from a live cluster.
type saver struct {
	client   status.Client
	to       *destination
	preamble []byte
	progress Progress
}

// saveFrom gives up on a replica that is frozen, cut off or stuck.
func (s saver) saveFrom(ctx context.Context, addr string) (Summary, error) {
	const tries = 3
	for try := 1; ; try++ {
		var w watch
		summary, err := s.fetchWatched(ctx, &w, addr)
		if err == nil || !w.complete.Load() || !errors.Is(err, io.ErrUnexpectedEOF) {
			return summary, err
		}
		// Only the end is missing. If two checkpoints came close together, the peers may have skipped this one.
		if try == tries || !s.to.takesAnotherTry() {
			return summary, fmt.Errorf("the other replicas did not vouch for its checkpoint, and its log says why: %w", err)
		}
	}
}

func (s saver) fetchWatched(ctx context.Context, w *watch, addr string) (Summary, error) {
	watched, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go w.run(watched, cancel, func(ctx context.Context) (replica.Status, error) { return s.client.Replica(ctx, addr) })
	summary, err := s.fetch(watched, addr, w.counting(s.progress))
	if err != nil && watched.Err() != nil && s.to.failure == nil {
		err = context.Cause(watched)
	}
	return summary, err
}

func (s saver) fetch(ctx context.Context, addr string, progress Progress) (Summary, error) {
	body, err := s.client.Do(ctx, http.MethodPost, addr, "/admin/backup")
	if err != nil {
		return Summary{}, err
	}
	defer body.Close()
	whole, err := behind(s.preamble, body)
	if err != nil {
		return Summary{}, err
	}
	return s.to.store(whole, progress)
}
