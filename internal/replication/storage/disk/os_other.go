//go:build !linux

package disk

// Reload only syncs. It is Linux that keeps what it has failed to write, as if that had been written.
func (f osFile) Reload() error { return f.Sync() }

// WriteBack syncs, since other systems have nothing less.
func (f osFile) WriteBack() error { return f.Sync() }
