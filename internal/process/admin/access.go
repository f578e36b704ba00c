package admin

import (
	"net/http"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/audit"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
)

type userHandler func(http.ResponseWriter, *http.Request, *auth.User)

func (s *server) forUsers(next userHandler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		user, err := s.Users.AuthenticateHeader(r.Header.Get("Authorization"))
		if err != nil {
			if !auth.IsGuess(err) { // those are for the server around us
				auth.AuditLogin(s.Audit, audit.OverHTTP(r.RemoteAddr, ""), err)
			}
			w.Header().Set("WWW-Authenticate", `Basic realm="Tallyhouse"`)
			http.Error(w, err.Error(), http.StatusUnauthorized)
			return
		}
		next(w, r, user)
	})
}

func (s *server) forAdmins(action string, next http.HandlerFunc) http.Handler {
	return s.forUsers(func(w http.ResponseWriter, r *http.Request, user *auth.User) {
		caller := audit.OverHTTP(r.RemoteAddr, user.Name())
		if !user.IsAdmin() {
			s.Audit.Denied(caller, r.URL.Path+" needs an admin of every key")
			http.Error(w, "NOPERM this needs an admin of every key", http.StatusForbidden)
			return
		}
		s.Audit.Admin(caller, action, r.URL.Path)
		// A checkpoint or a backup may take far longer than the server allows a response.
		http.NewResponseController(w).SetWriteDeadline(time.Time{})
		next(w, r)
	})
}
