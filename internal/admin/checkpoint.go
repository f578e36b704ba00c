package admin

import (
	"net/http"
	"time"
)

// stallPatience ends a backup whose reader has stopped, because the snapshot
// that it holds open takes room inside the disk bound.
const stallPatience = 30 * time.Second

func (s *server) serveCheckpoint(w http.ResponseWriter, r *http.Request) {
	if err := s.Replica.Checkpoint(r.Context()); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	now := s.Replica.Status()
	writeJSON(w, map[string]any{"checkpoint_id": now.CheckpointID, "checkpoint_digest": now.CheckpointDigest})
}

func (s *server) serveBackup(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/octet-stream")
	stream := &backupStream{w: w}
	defer http.NewResponseController(w).SetWriteDeadline(time.Time{})

	err := s.Replica.Backup(r.Context(), stream)
	switch {
	case err == nil:
		s.Log.Info("backup sent", "bytes", stream.sent)
	case !stream.begun:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	default:
		s.Log.Warn("backup cut short", "bytes", stream.sent, "error", err)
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
	http.NewResponseController(b.w).SetWriteDeadline(time.Now().Add(stallPatience))
	n, err := b.w.Write(p)
	b.begun, b.sent = true, b.sent+int64(n)
	return n, err
}
