package admin

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

func (s *server) serveMembers(w http.ResponseWriter, r *http.Request) {
	peers := strings.Split(r.URL.Query().Get("peers"), ",")
	if err := cmp.Or(roster.CheckAddresses(peers), roster.CheckSize(len(peers))); err != nil {
		http.Error(w, "name the voters as in ?peers=host0:7000,host1:7000,host2:7000: "+err.Error(), http.StatusBadRequest)
		return
	}
	approve := s.clientsMustFollow(r)
	if r.URL.Query().Get("force") == "true" {
		approve = func(roster.Roster) error { return nil }
	}
	if err := s.Replica.SetMembers(r.Context(), peers, approve); err != nil {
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

// clientsMustFollow objects to voters while an edge or a Go client of this replica is not connected to most of them.
// It asks them in the operator's name. One that cannot be asked counts as not reached, since the same firewall, users or certificates may keep the clients out too.
func (s *server) clientsMustFollow(r *http.Request) func(roster.Roster) error {
	client := s.Client
	client.Authorization = r.Header.Get("Authorization")
	var objection error
	var askedAt time.Time
	return func(next roster.Roster) error {
		if s.Callers == nil || objection != nil && time.Since(askedAt) < timeouts.StatusRetry {
			return objection
		}
		listening, addrs := next.OtherPorts()
		ours := s.Callers()
		answers := client.Gather(r.Context(), addrs, 0)
		objection, askedAt = r.Context().Err(), time.Now()
		for _, c := range ours {
			var unreached []string
			for id, a := range answers {
				if a.Report == nil {
					unreached = append(unreached, fmt.Sprintf("%s (which cannot be asked: %v)", listening[id], a.Err))
				} else if !a.Report.Serves(c) {
					unreached = append(unreached, listening[id])
				}
			}
			if len(unreached) > len(answers)/2 {
				objection = fmt.Errorf("%s does not reach %s: upgrade it, or check their --listen and --users, the firewalls and the certificates, "+
					"or give --force", status.DescribeCaller(c), strings.Join(unreached, ","))
			}
		}
		return objection
	}
}
