package auth

import (
	"context"
	"log/slog"
	"time"
)

// Reloader is *Users or *Certs.
type Reloader interface {
	Reload() error
	// Warning is about what was last loaded, and usually empty.
	Warning() string
}

// Watch reloads each source at every interval until ctx ends. Reading a few
// small files is cheap, and unlike change notifications it works on every
// file system, and through the links that Kubernetes swaps. A warning is logged
// at the start, and when it changes.
func Watch(ctx context.Context, log *slog.Logger, interval time.Duration, sources ...Reloader) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	reported, warned := make([]string, len(sources)), make([]string, len(sources))
	for {
		for i, source := range sources {
			warning := source.Warning()
			if warning != "" && warning != warned[i] {
				log.Warn(warning)
			}
			warned[i] = warning
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		for i, source := range sources {
			switch err := source.Reload(); {
			case err == nil && reported[i] != "":
				reported[i] = ""
				log.Info("credentials load again")
			case err != nil && err.Error() != reported[i]:
				reported[i] = err.Error()
				log.Error("cannot reload credentials; the earlier ones stay in force", "error", err)
			}
		}
	}
}
