package admin

import (
	"net/http"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
)

func (s *server) serveCheckpoint(w http.ResponseWriter, r *http.Request) {
	if err := s.Replica.Checkpoint(r.Context()); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	now := s.Replica.Status()
	writeJSON(w, map[string]any{"checkpoint_id": now.CheckpointID, "checkpoint_digest": now.CheckpointDigest})
}

func (s *server) serveBackup(w http.ResponseWriter, r *http.Request) {
	if reason := s.Replica.Status().NotReady; reason == health.NoMajority || reason == health.Unverified {
		http.Error(w, reason.Explain(), http.StatusServiceUnavailable) // no checkpoint could be chosen
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	stream := &backupStream{w: w}

	err := s.Replica.Backup(r.Context(), stream)
	switch {
	case err == nil:
		s.Log.Info("backup sent", "bytes", stream.sent)
	case !stream.begun:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	default:
		s.Log.Warn("backup cut short", "bytes", stream.sent, "error", err)
		http.NewResponseController(w).Flush() // so that the caller can tell how much is missing
		// 200 has gone out already. Only a broken connection can take it back.
		panic(http.ErrAbortHandler)
	}
}

type backupStream struct {
	w     http.ResponseWriter
	begun bool
	sent  int64
}

func (b *backupStream) Write(p []byte) (int, error) {
	n, err := b.w.Write(p)
	b.begun, b.sent = true, b.sent+int64(n)
	return n, err
}
