package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

func TestOnlyAReplicaThatWillNeverGiveABackupIsGivenUp(t *testing.T) {
	const never = time.Hour
	for name, c := range map[string]struct {
		each       func(w *watch, s *replica.Status) error
		wantEndsAt time.Duration
	}{
		"frozen":    {func(*watch, *replica.Status) error { return context.DeadlineExceeded }, timeouts.BackupSilent},
		"cut off":   {func(_ *watch, s *replica.Status) error { s.NotReady = health.NoMajority; return nil }, timeouts.BackupSilent},
		"stuck":     {func(*watch, *replica.Status) error { return nil }, timeouts.BackupStalled},
		"merging":   {func(_ *watch, s *replica.Status) error { s.StateWrittenBytes++; return nil }, never},
		"sending":   {func(w *watch, _ *replica.Status) error { w.chunks.Add(1); return errors.New("busy") }, never},
		"comparing": {func(w *watch, _ *replica.Status) error { w.complete.Store(true); return nil }, never},
	} {
		var w watch
		var s replica.Status
		now := time.Second
		for now < never && w.judge(now, &s, c.each(&w, &s)) == nil {
			now += time.Second
		}
		if now != c.wantEndsAt {
			t.Errorf("one that is %s is given up after %v", name, now)
		}
	}
}

func TestSaveEndsWhenItsReplicaStaysUnready(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	joining := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			<-r.Context().Done()
		}
		fmt.Fprintf(w, `{"not_ready": %q}`, health.Joining)
	}))
	defer joining.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 6*timeouts.BackupSilent)
	defer cancel()
	_, err := Save(ctx, status.Client{}, []string{joining.Listener.Addr().String()}, filepath.Join(t.TempDir(), "backup"), func(int, int) {})
	if err == nil || !strings.Contains(err.Error(), "not ready") {
		t.Errorf("it ended with %v", err)
	}
}

// Save stores the backup of one cluster at path.
func Save(ctx context.Context, client status.Client, addrs []string, path string, progress Progress) (Summary, error) {
	return saveSeen(ctx, client, addrs, look(ctx, client, addrs), path, true, progress)
}
