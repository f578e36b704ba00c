package admin

import "net/http"

func (s *server) serveVouch(w http.ResponseWriter, _ *http.Request) {
	needed, err := s.Replica.Vouch()
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	writeJSON(w, map[string]any{"needed": needed})
}
