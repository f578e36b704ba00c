package admin

import (
	"net/http"
	"strconv"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
)

func (s *server) serveActivate(w http.ResponseWriter, r *http.Request) {
	number, err := strconv.ParseUint(r.URL.Query().Get("format"), 10, 16)
	if err != nil || number == 0 {
		http.Error(w, "name the format by its number, as in ?format=8", http.StatusBadRequest)
		return
	}
	if err := s.Replica.Activate(r.Context(), format.Number(number)); err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	writeJSON(w, map[string]any{"format": number})
}
