package admin

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native"
)

// refusesMove fails unless there is an objection to a lone voter that one of these clients does not reach.
func refusesMove(t *testing.T, clients native.Caller) error {
	reaching := clients
	reaching.Connections--
	next := roster.Of(1, []string{"next:7000"})
	next.Members[0].Clients = "next:7379"
	next.Members[0].HTTP = listen(t, Config{Replica: newVoter(0), Callers: func() []native.Caller { return []native.Caller{reaching} }})
	s := &server{Config: Config{Callers: func() []native.Caller { return []native.Caller{clients} }}}
	if s.clientsMustFollow(httptest.NewRequest(http.MethodPost, "/admin/members", nil))(next) == nil {
		return errors.New("the move was approved")
	}
	return nil
}

func TestAMoveIsRefusedForOneGoClientAmongMany(t *testing.T) {
	if err := refusesMove(t, native.Caller{Connections: 100, Steady: 100}); err != nil {
		t.Error(err)
	}
}

func TestAMoveIsRefusedIfTheNextVotersCannotBeAskedAboutClients(t *testing.T) {
	silent := httptest.NewUnstartedServer(nil)
	defer silent.Close()
	next := roster.Of(1, []string{"next:7000"})
	next.Members[0].Clients, next.Members[0].HTTP = "next:7379", silent.Listener.Addr().String()
	s := &server{Config: Config{Callers: func() []native.Caller { return []native.Caller{{Connections: 1}} }}}
	if s.clientsMustFollow(httptest.NewRequest(http.MethodPost, "/admin/members", nil))(next) == nil {
		t.Error("the move was approved")
	}
}
