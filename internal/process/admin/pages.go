package admin

import (
	"bytes"
	"cmp"
	"net/http"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
)

const (
	// sparePageBytes is for pages once the shared buffers are used up, so that
	// the process can still say who has them.
	sparePageBytes = 1 << 20
	// viewsAtOnce is more than one, since a view may wait for a frozen replica, and several people may be looking.
	viewsAtOnce = 4
)

// inTurn bounds the memory of a page. A few are made at once, and the other
// requests wait. A finished one gives up its turn and is charged by its size
// instead, so that a client that does not read holds up nobody.
func (s *server) inTurn(atOnce int, fill userHandler) userHandler {
	turns := share.NewTurns(atOnce)
	return func(w http.ResponseWriter, r *http.Request, user *auth.User) {
		if !turns.Take(user.Name(), r.Context().Done()) {
			return
		}
		p := &page{header: w.Header()}
		func() {
			defer turns.Release()
			fill(p, r, user)
		}()
		s.send(w, p, user)
	}
}

func (s *server) send(w http.ResponseWriter, p *page, user *auth.User) {
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(timeouts.Page))
	for _, pool := range []*share.Portion{s.Buffers.For(user), s.sparePages.For(user)} {
		if size := p.body.Cap(); pool.Take(size) {
			defer pool.Return(size)
			w.WriteHeader(cmp.Or(p.status, http.StatusOK))
			w.Write(p.body.Bytes())
			return
		}
	}
	p.body = bytes.Buffer{}
	clear(w.Header())
	http.Error(w, "too many pages are waiting to be read", http.StatusServiceUnavailable)
}

// page is a response that has not been sent yet.
type page struct {
	header http.Header
	status int
	body   bytes.Buffer
}

func (p *page) Header() http.Header         { return p.header }
func (p *page) WriteHeader(status int)      { p.status = cmp.Or(p.status, status) }
func (p *page) Write(b []byte) (int, error) { return p.body.Write(b) }
