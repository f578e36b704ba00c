package archive

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/admin"
)

// Schedule saves a backup whenever the newest of its clusters in an archive is Every old. It keeps nothing
// of its own, so a restart neither skips a backup nor adds one.
type Schedule struct {
	Archive *Archive
	Source  Source
	// Clusters names those that the Source would save now, as backup.Clusters does. Others may use the archive too.
	Clusters func(context.Context) []string
	Every    time.Duration
	// Keep is how many stay, or zero for all. Nothing is removed but after a success.
	Keep int
	// Alone says that the Source may give one group of a store.
	Alone bool
	Log   *slog.Logger

	newest   atomic.Int64 // in seconds of Unix time
	failures atomic.Uint64
}

// Run returns when ctx ends. It outlasts every failure.
func (s *Schedule) Run(ctx context.Context) {
	retry := timeouts.FirstBackupRetry
	for wait := time.Duration(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
		var err error
		if wait, err = s.turn(ctx); err == nil || ctx.Err() != nil {
			retry = timeouts.FirstBackupRetry
			continue
		}
		// Each try may cost the cluster a checkpoint.
		wait = min(retry, s.Every)
		retry = 2 * wait
		s.fail("no backup was saved", "error", err, "next_try_in", wait)
	}
}

func (s *Schedule) fail(what string, details ...any) {
	s.failures.Add(1)
	s.Log.Error(what, details...)
}

// turn saves a backup if one is due, and says when the next is.
func (s *Schedule) turn(ctx context.Context) (wait time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, max(s.Every, timeouts.ScheduledBackup))
	defer cancel()
	began := time.Now()
	s.Archive.keys.Expire() // their file may have been replaced
	whole, err := s.Archive.List(ctx)
	if err != nil {
		return 0, err
	}
	clusters := s.Clusters(ctx)
	var newest time.Time
	var place string
	for _, stored := range whole {
		at := stored.Time
		if at.After(began) { // a fast clock has named it, or an earlier one
			at = stored.finishedAt
		}
		if s.isOurs(stored, clusters) && !at.After(began) {
			newest, place = at, stored.Place
		}
	}
	s.newest.Store(max(newest.Unix(), s.newest.Load()))
	if age := began.Sub(newest); age < s.Every {
		s.Log.Info("no backup is due", "newest", place, "next_in", (s.Every - age).Round(time.Second))
		return s.Every - age, nil
	}
	stored, _, err := s.Archive.Save(ctx, s.Source)
	if err != nil {
		return 0, err
	}
	s.newest.Store(began.Unix())
	s.Log.Info("saved a backup", "place", stored.Place, "bytes", stored.Bytes, "took", time.Since(began).Round(time.Millisecond))
	s.prune(ctx, stored)
	return s.Every - time.Since(began), nil
}

func (s *Schedule) isOurs(stored Stored, clusters []string) bool {
	isEnough := stored.flaw == nil && !stored.Salvaged && (s.Alone || stored.Slots == "")
	return isEnough && len(clusters) > 0 && slices.Equal(stored.Clusters, clusters)
}

func (s *Schedule) prune(ctx context.Context, saved Stored) {
	if s.Keep == 0 {
		return
	}
	removed, err := s.Archive.Prune(ctx, saved, s.Keep)
	for _, place := range removed {
		s.Log.Info("removed a backup", "place", place)
	}
	if err != nil && ctx.Err() != context.Canceled {
		s.fail("old backups were not removed", "error", err)
	}
}

// Metrics serves the schedule's figures to Prometheus.
func (s *Schedule) Metrics() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(admin.Collector(func(m admin.Scrape) {
		m.Gauge("backup_newest_timestamp_seconds", "When the newest whole backup was begun, or 0 if none is known.", float64(s.newest.Load()))
		m.Gauge("backup_interval_seconds", "How often a backup is due.", s.Every.Seconds())
		m.Counter("backup_failures_total", "Failed tries to save a backup, or to remove old ones.", s.failures.Load())
	}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	return mux
}
