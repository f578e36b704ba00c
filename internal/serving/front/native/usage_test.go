package native

import (
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

func TestOnlyWhoMaySpendForATenantAddsToItsFailures(t *testing.T) {
	users := authtest.Users(t)
	tenants, err := tenant.NewSet([]tenant.Tenant{{Name: "shop", Prefixes: []string{"shop:"}}, {Name: "mall", Prefixes: []string{"mall:"}}})
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string][2]uint64{"admin": {7, 7}, "gateway": {7, 0}, "reader": {0, 0}} {
		user, err := users.Authenticate(name, strings.TrimPrefix(authtest.Bearer(name), "Bearer "+name+":"))
		if err != nil {
			t.Fatal(err)
		}
		meter := usage.NewMeter(func() *tenant.Set { return tenants })
		l := connect(t, &Server{Backend: mirror{}, Browser: mirror{}, Ready: server.Ready, Buffers: server.Buffers, Usage: meter}, user)
		l.conn.Write(frame.Append(nil, frame.Ping, submit.Pack(nil).Append(7, []byte("shop")).Append(7, []byte("mall"))))
		l.conn.Write(frame.Append(nil, frame.Ping, nil)) // its pong shows that the first has been counted
		<-l.pongs
		<-l.pongs
		all := meter.Report(everyone.SeesTenant).Tenants
		if got := [2]uint64{all[0].Total.Failed, all[1].Total.Failed}; got != want {
			t.Errorf("%s added %v failures, want %v", name, got, want)
		}
	}
}
