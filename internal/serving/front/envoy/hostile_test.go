package envoy

import (
	"bytes"
	"runtime"
	"runtime/debug"
	"testing"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
)

// callWith sends any bytes as a request.
func callWith(t *testing.T, conn *grpc.ClientConn, method string, message []byte) codes.Code {
	request := new(emptypb.Empty)
	request.ProtoReflect().SetUnknown(message)
	return status.Code(conn.Invoke(t.Context(), method, request, new(emptypb.Empty)))
}

func field(number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
}

func memory() (stats runtime.MemStats) {
	runtime.ReadMemStats(&stats)
	return stats
}

// An empty descriptor or entry is two bytes on the wire, and about a hundred once decoded.
func TestARequestIsChargedBeforeItIsDecoded(t *testing.T) {
	const room, parts = 4 << 20, maxRequestBytes/2 - 16
	conn := dial(t, start(t, shopAndBank, Config{Buffers: share.NewPool(room)}).listen(t), nil)
	callAs(conn, "", "shop", "user=ann")
	for name, descriptors := range map[string][]byte{
		"descriptors": bytes.Repeat(field(2, nil), parts),
		"entries":     field(2, bytes.Repeat(field(1, nil), parts)),
	} {
		before := memory().TotalAlloc
		got := answerTo(t, conn, append(asEnvoySends("user=ann"), descriptors...)) // which has room, if it is served
		// The client's copies are in this figure too.
		if used := memory().TotalAlloc - before; got != "OVER_LIMIT" || used > 2*room {
			t.Errorf("empty %s got %v, and took %d bytes", name, got, used)
		}
	}
}

// The decoder skips a group by recursion, and a goroutine keeps the stack that it has grown.
func TestNestedGroupsDoNotGrowAConnectionsStack(t *testing.T) {
	const connections, allowed = 16, 256 << 10
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	addr := start(t, shopAndBank, Config{}).listen(t)
	groups := bytes.Repeat(protowire.AppendTag(nil, 9, protowire.StartGroupType), 10_000)
	for name, attack := range map[string]struct {
		method  string
		message []byte
	}{
		"a health check": {healthv1.Health_Check_FullMethodName, groups},
		"an entry":       {shouldRateLimit, field(2, field(1, groups))},
	} {
		before := int64(memory().StackInuse)
		for range connections {
			if code := callWith(t, dial(t, addr, nil), attack.method, attack.message); code != codes.Internal {
				t.Fatalf("groups in %s got %v", name, code)
			}
		}
		if each := (int64(memory().StackInuse) - before) / connections; each > allowed {
			t.Errorf("groups in %s left each connection with %d bytes of stack", name, each)
		}
	}
}

func TestUnknownFieldsAreSkipped(t *testing.T) {
	conn := dial(t, start(t, shopAndBank, Config{}).listen(t), nil)
	unknown := protowire.AppendFixed32(protowire.AppendTag(field(14, []byte{0xff}), 15, protowire.Fixed32Type), 7)
	message := bytes.Join([][]byte{field(1, []byte("shop")), unknown, field(2, unknown)}, nil)
	if code := callWith(t, conn, shouldRateLimit, message); code != codes.OK {
		t.Errorf("got %v", code)
	}
}

func TestABurstOfCallsLeavesNothingUncharged(t *testing.T) {
	const connections, burst, allowed = 4, 4096, 128 << 10
	pool := share.NewPool(1 << 30)
	live := func() int64 {
		runtime.GC()
		runtime.GC() // which empties every sync.Pool
		return int64(memory().HeapAlloc)
	}
	var clients []rawClient
	var gates []*gate
	for i := range connections {
		f := start(t, shopAndBank, Config{Buffers: pool})
		if i%2 == 0 { // either way no call writes the rule's record, of which the store would keep each change
			f.knowUnedited("user")
		} else {
			f.backend.new = []string{edited{fixture: f}.recordName() + "0"}
		}
		gates = append(gates, f.shutGate())
		clients = append(clients, dialRaw(t, f, http2.Setting{ID: http2.SettingInitialWindowSize}))
	}
	before := live()
	for i, c := range clients {
		answering := c.read()
		for number := range burst {
			writeCall(c.frames, number, shouldRateLimit, makeRequest("shop", "user=ann hits=0")) // so that the store does not grow
		}
		eventually(t, "all are submitted", func() bool { return gates[i].held() == burst })
		gates[i].open()
		eventually(t, "all wait for a window", func() bool { return answering.Load() == burst })
		for number := range uint32(burst - 1) { // the last one stays
			c.frames.WriteRSTStream(2*number+1, http2.ErrCodeCancel)
		}
	}
	eventually(t, "the rest is given back", func() bool { return pool.Taken() < 2*connections*callBytes })
	if each := (live() - before) / connections; each > allowed {
		t.Errorf("a connection with one call holds %d bytes", each)
	}
}
