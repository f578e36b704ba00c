package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

// Splitter is what package split asks of a replica.
type Splitter interface {
	SplitState() (replica.SplitState, error)
	TakeSplitStep(context.Context, replica.SplitStep) (replica.SplitAnswer, error)
	Survey(ctx context.Context, watch, linger time.Duration) (replica.SurveyAnswer, error)
	SaveOwnSlots(context.Context) error
}

func (s *server) routeSplits(mux *http.ServeMux) {
	mux.Handle("GET /admin/split", s.forAdmins("split", func(w http.ResponseWriter, _ *http.Request) {
		state, err := s.Splitter.SplitState()
		answer(w, state, err)
	}))
	mux.Handle("POST /admin/split/save", s.forAdmins("split", func(w http.ResponseWriter, r *http.Request) {
		answer(w, struct{}{}, s.Splitter.SaveOwnSlots(r.Context()))
	}))
	mux.Handle("POST /admin/split/step", s.forAdmins("split", s.serveSplitStep))
	mux.Handle("POST /admin/split/survey", s.forAdmins("split", s.serveSurvey))
}

func (s *server) serveSplitStep(w http.ResponseWriter, r *http.Request) {
	var step replica.SplitStep
	if err := json.Unmarshal([]byte(r.URL.Query().Get("step")), &step); err != nil {
		http.Error(w, "?step= is for 'tallyhouse split': "+err.Error(), http.StatusBadRequest)
		return
	}
	taken, err := s.Splitter.TakeSplitStep(r.Context(), step)
	answer(w, taken, err)
}

func (s *server) serveSurvey(w http.ResponseWriter, r *http.Request) {
	d, err := time.ParseDuration(r.URL.Query().Get("for"))
	if err != nil || d > timeouts.LongestSurvey {
		http.Error(w, "say how long, as in ?for=10s, up to "+timeouts.LongestSurvey.String(), http.StatusBadRequest)
		return
	}
	linger, err := time.ParseDuration(cmp.Or(r.URL.Query().Get("linger"), "0s"))
	if err != nil || linger < 0 {
		http.Error(w, "?linger= takes a time, such as 10m", http.StatusBadRequest)
		return
	}
	seen, err := s.Splitter.Survey(r.Context(), d, min(linger, timeouts.LongestSurvey))
	answer(w, seen, err)
}

func answer(w http.ResponseWriter, value any, err error) {
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	} else {
		writeJSON(w, value)
	}
}
