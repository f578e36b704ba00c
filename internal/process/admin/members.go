package admin

import (
	"cmp"
	"net/http"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

func (s *server) serveMembers(w http.ResponseWriter, r *http.Request) {
	peers := strings.Split(r.URL.Query().Get("peers"), ",")
	if err := cmp.Or(roster.CheckAddresses(peers), roster.CheckSize(len(peers))); err != nil {
		http.Error(w, "name the voters as in ?peers=host0:7000,host1:7000,host2:7000: "+err.Error(), http.StatusBadRequest)
		return
	}
	if err := s.Replica.SetMembers(r.Context(), peers); err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	writeJSON(w, map[string]any{"peers": peers})
}

// replicasToAsk keeps a list of several groups, since this process may know only one of them.
func (s *server) replicasToAsk() []string {
	if s.VotersHTTP != nil && !strings.Contains(strings.Join(s.ReplicasHTTP, ","), "/") {
		if present := s.VotersHTTP(); len(present) > 0 {
			return present
		}
	}
	return s.ReplicasHTTP
}
