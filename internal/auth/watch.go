package auth

import (
	"context"
	"log/slog"
	"time"
)

// Reloader is *Users or *Certs.
type Reloader interface {
	Reload() error
}

// Watch reloads each source at every interval until ctx ends. Reading a few
// small files is cheap, and unlike change notifications it works on every
// file system, and through the links that Kubernetes swaps.
func Watch(ctx context.Context, log *slog.Logger, interval time.Duration, sources ...Reloader) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	reported := make([]string, len(sources))
	for {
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
