package admin

import (
	"net/http"
	"slices"
	"strconv"

	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native"
)

func (s *server) serveReport(w http.ResponseWriter, r *http.Request, user *auth.User) {
	writeJSON(w, s.report(seconds(r), user))
}

func (s *server) serveView(w http.ResponseWriter, r *http.Request, user *auth.User) {
	var view status.View
	switch needed := max(seconds(r), status.JudgedSeconds); {
	case len(s.ReplicasHTTP) > 0:
		// The replicas are asked in the viewer's name, so that the viewer
		// learns nothing through us that they would not tell it themselves.
		client := s.Client
		client.Authorization = r.Header.Get("Authorization")
		var err error
		if view, _, err = client.GatherView(r.Context(), s.replicasToAsk(), func(group int) int { return max(secondsOf(r, group), status.JudgedSeconds) }); err != nil {
			http.Error(w, "--replicas-http: "+err.Error(), http.StatusInternalServerError)
			return
		}
		if s.recorder != nil && view.IsForeignTo(s.recorder.Report(0).Status) {
			http.Error(w, "its --replicas-http lists another cluster than its own, as after a restore: correct that, or give --http all the voters", http.StatusInternalServerError)
			return
		}
	case s.recorder != nil:
		view = status.Combine([]status.Answer{{HTTP: r.Host, Report: s.report(needed, user)}})
	default:
		http.Error(w, "this edge shows the cluster only if it is started with --replicas-http", http.StatusNotFound)
		return
	}
	for group, cluster := range view.Clusters() {
		for _, m := range cluster.Replicas {
			if m.Report != nil {
				m.Report.Samples = status.Newest(m.Report.Samples, secondsOf(r, group))
			}
		}
	}
	writeJSON(w, view)
}

func (s *server) report(seconds int, user *auth.User) *status.Report {
	report := s.recorder.Report(seconds)
	report.HotKeys = slices.DeleteFunc(slices.Clone(report.HotKeys), func(hot localcopy.HotKey) bool {
		return !user.Sees([]byte(hot.Key))
	})
	report.TenantRoom = s.roomSeenBy(user, report.TenantRoom)
	if report.Group != nil {
		group := *report.Group
		group.Prefixes = slices.DeleteFunc(slices.Clone(group.Prefixes), func(prefix string) bool { return !user.Sees([]byte(prefix)) })
		report.Group = &group
	}
	report.Usage = s.Usage.Report(user.SeesTenant)
	if s.Callers != nil {
		report.Callers = slices.DeleteFunc(s.Callers(), func(c native.Caller) bool { return !user.IsAdmin() && c.User != user.Name() })
	}
	return report
}

// seconds is how many samples the request wants. Nonsense asks for none.
func seconds(r *http.Request) int {
	n, _ := strconv.Atoi(r.URL.Query().Get("seconds"))
	return n
}

// secondsOf keeps the view of a large store small: only the ?group= that the page shows has more samples than a table needs.
func secondsOf(r *http.Request, group int) int {
	if chosen, _ := strconv.Atoi(r.URL.Query().Get("group")); chosen != group {
		return min(seconds(r), status.JudgedSeconds)
	}
	return seconds(r)
}
