package driver

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/offline"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// The loop takes its lock in turn with whoever else waits for it, so it would
// wait for every one of a thousand scans.
func TestOnlyOneScanWaitsForTheLoopsLock(t *testing.T) {
	loop := poll.Start()
	defer loop.Close()
	s, err := Start(Config{Peers: []string{"127.0.0.1:0"}, Dir: t.TempDir(), MaxDiskBytes: bounds.MinDiskBytes, MaxMemoryBytes: 4 << 30, System: OS, Loop: loop})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	ended := make(chan error, 3)
	go func() { _, _, err := s.Scan(ctx, 0, 1); ended <- err }()
	go func() { _, _, err := s.List(ctx, command.Listing{}); ended <- err }()
	go func() { _, err := s.Keys(ctx); ended <- err }()
	for range 2 {
		select {
		case err := <-ended:
			if !errors.Is(err, context.DeadlineExceeded) {
				t.Error(err)
			}
		case <-time.After(10 * time.Second):
			t.Fatal("more than one waits for the lock")
		}
	}
}

// Until it has joined, what it holds may be nothing at all, or a disk of any age.
func TestAReplicaThatHasNotJoinedListsNothing(t *testing.T) {
	loop, dir := poll.Start(), t.TempDir()
	defer loop.Close()
	if err := offline.Init(dir, 0, 3); err != nil {
		t.Fatal(err)
	}
	peers := []string{"127.0.0.1:0", "127.0.0.1:1", "127.0.0.1:1"}
	s, err := Start(Config{Peers: peers, Dir: dir, MaxDiskBytes: bounds.MinDiskBytes, MaxMemoryBytes: 4 << 30, System: OS, Loop: loop})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for s.NotReady() == health.Loading {
		time.Sleep(time.Millisecond)
	}
	_, _, scanErr := s.Scan(t.Context(), 0, 1)
	_, _, listErr := s.List(t.Context(), command.Listing{})
	_, keysErr := s.Keys(t.Context())
	if scanErr != shared.ErrLoading || listErr != shared.ErrLoading || keysErr != shared.ErrLoading {
		t.Errorf("the errors are %v, %v and %v", scanErr, listErr, keysErr)
	}
}

// A scan that was cut short must not pass for one that found nothing.
func TestAScanThatMeetsDamagedMemoryFailsAndTheReplicaReturns(t *testing.T) {
	s := startAlone(t)
	waitUntilItLists := func() {
		for _, err := s.Keys(t.Context()); err != nil; _, err = s.Keys(t.Context()) {
			time.Sleep(time.Millisecond)
		}
	}
	waitUntilItLists()
	if err := s.browse(t.Context(), func(*quota.Machine, command.Time) { panic(table.Damage("a test")) }); err != shared.ErrLoading {
		t.Errorf("the scan gave %v", err)
	}
	waitUntilItLists()
}

func TestAReplicaThatIsBehindACursorRefusesIt(t *testing.T) {
	s := startAlone(t)
	for s.Fence(t.Context()) != nil {
		time.Sleep(time.Millisecond)
	}
	const ofALaterEra = 1<<52 | 100_000<<31 | 1
	_, _, scanErr := s.Scan(t.Context(), ofALaterEra, 1)
	_, _, listErr := s.List(t.Context(), command.Listing{Cursor: ofALaterEra})
	if scanErr != errBehind || listErr != errBehind {
		t.Errorf("the errors are %v and %v", scanErr, listErr)
	}
}

func startAlone(t *testing.T) *Server {
	loop, dir := poll.Start(), t.TempDir()
	t.Cleanup(loop.Close)
	if err := offline.Init(dir, 0, 1); err != nil {
		t.Fatal(err)
	}
	s, err := Start(Config{Peers: []string{"127.0.0.1:0"}, Dir: dir, MaxDiskBytes: bounds.MinDiskBytes, MaxMemoryBytes: 4 << 30, System: OS, Loop: loop})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s
}
