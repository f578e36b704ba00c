package auth

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/audit"
)

// Reloader is *Users or *Certs.
type Reloader interface {
	read() (reading, error)
	// Warning is about what was last loaded, and usually empty.
	Warning() string
	inventory() inventory
}

// reading is what a Reloader's files hold, and is not yet in force.
type reading struct {
	// parts is as in inventory.
	parts map[string]digest
	apply func()
}

var nothingRead = reading{apply: func() {}}

func reload(source Reloader) error {
	r, err := source.read()
	r.apply()
	return err
}

// reloadSettled takes a change only if a second reading agrees. Half of a file that is being written
// would close the connections of the users in the other half, or make a secret of its first characters.
func reloadSettled(source Reloader, pause time.Duration) error {
	first, err := source.read()
	if err != nil || maps.Equal(first.parts, source.inventory().parts) {
		first.apply()
		return err
	}
	time.Sleep(pause)
	second, err := source.read()
	if maps.Equal(first.parts, second.parts) {
		second.apply()
	}
	return err
}

// inventory describes what a Reloader last loaded, so that a change can be told in words.
type inventory struct {
	title string
	// parts has a digest of each part, under a name that is safe to log.
	parts map[string]digest
}

// changesSince names the parts that differ, or is empty.
func (now inventory) changesSince(before inventory) string {
	var changes []string
	for _, name := range slices.Sorted(maps.Keys(before.parts)) {
		if sum, kept := now.parts[name]; !kept {
			changes = append(changes, "removed "+name)
		} else if sum != before.parts[name] {
			changes = append(changes, "changed "+name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(now.parts)) {
		if _, known := before.parts[name]; !known {
			changes = append(changes, "added "+name)
		}
	}
	return strings.Join(changes, ", ")
}

// Watch reloads each source at every interval until ctx ends. Reading a few
// small files is cheap, and unlike change notifications it works on every
// file system, and through the links that Kubernetes swaps. A warning is logged
// at the start, and when it changes. Changes, made or refused, go to the audit log.
func Watch(ctx context.Context, log *slog.Logger, trail *audit.Log, interval time.Duration, sources ...Reloader) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	watchers := make([]watcher, len(sources))
	for i, source := range sources {
		watchers[i] = watcher{source: source, log: log, trail: trail}
		watchers[i].warn()
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		for i := range watchers {
			watchers[i].reload(interval / 10)
			watchers[i].warn()
		}
	}
}

// watcher remembers what has been said of a source, so that it is said once.
type watcher struct {
	source           Reloader
	log              *slog.Logger
	trail            *audit.Log
	failure, warning string
}

func (w *watcher) reload(pause time.Duration) {
	before := w.source.inventory()
	switch err := reloadSettled(w.source, pause); {
	case err == nil && w.failure != "":
		w.failure = ""
		w.log.Info("credentials load again")
	case err != nil && err.Error() != w.failure:
		w.failure = err.Error()
		w.log.Error("cannot reload credentials; the earlier ones stay in force", "error", err)
		w.trail.ReloadFailed(before.title, err)
	}
	if changes := w.source.inventory().changesSince(before); changes != "" {
		w.trail.Reloaded(before.title, changes)
	}
}

func (w *watcher) warn() {
	warning := w.source.Warning()
	if warning != "" && warning != w.warning {
		w.log.Warn(warning)
	}
	w.warning = warning
}
