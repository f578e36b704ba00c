package envoy

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc"

	"github.com/tallyhouse/tallyhouse/internal/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
)

// admitsTooMany makes a call more than a limit of five allows. It counts as Envoy
// does by default, to which a call that fails is an admission.
func admitsTooMany(conn *grpc.ClientConn, descriptor string) error {
	var got string
	for range 6 {
		if got = callAs(conn, "", "shop", descriptor); strings.HasPrefix(got, "OVER_LIMIT") {
			return nil
		}
	}
	return fmt.Errorf("the sixth request under a limit of five got %q", got)
}

func TestAFullStoreLimitsANewVisitor(t *testing.T) {
	f := start(t, shopAndBank, Config{})
	f.backend.new = []string{"shop:user=new#w60000"}
	conn := dial(t, f.listen(t), nil)
	if err := admitsTooMany(conn, "user=old"); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "In a full store, Envoy does not limit new visitors.", func() error { return admitsTooMany(conn, "user=new") })
}

// The flood is of calls whose long requests are still to come.
func TestAFloodOfCallsGetsNobodyPastALimit(t *testing.T) {
	const room = 1 << 20
	pool := share.NewPool(room)
	conn := dial(t, start(t, shopAndBank, Config{Buffers: pool}).listen(t), nil)
	if err := admitsTooMany(conn, "user=before"); err != nil {
		t.Fatal(err)
	}
	eventually(t, "all is given back", func() bool { return pool.Taken() == 0 })
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	for range 2 * room / callBytes {
		if _, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, shouldRateLimit); err != nil {
			t.Fatal(err)
		}
	}
	knownbug.Expect(t, "A flood can get requests past Envoy's limits.", func() error { return admitsTooMany(conn, "user=during") })
}
