package envoy

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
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
	if err := admitsTooMany(conn, "user=new"); err != nil {
		t.Error(err)
	}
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
	if err := admitsTooMany(conn, "user=during"); err != nil {
		t.Error(err)
	}
}

func TestAFloodRefusesNobodyWhileAllRulesAreInShadowMode(t *testing.T) {
	const room, trial = 1 << 20, `
domain: shop
descriptors:
  - {key: user, shadow_mode: true, rate_limit: {unit: minute, requests_per_unit: 5}}
  - {key: staff, rate_limit: {unlimited: true}}
`
	conn := dial(t, start(t, trial, Config{Buffers: share.NewPool(room)}).listen(t), nil)
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	for range 2 * room / callBytes {
		if _, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, shouldRateLimit); err != nil {
			t.Fatal(err)
		}
	}
	tooManyToRead := slices.Repeat([]string{"user=ann"}, maxDescriptors+1)
	for _, descriptors := range [][]string{{"user=ann"}, {"user=" + strings.Repeat("x", 20_000)}, tooManyToRead[1:], tooManyToRead} {
		if got := callAs(conn, "", "shop", descriptors...); !strings.HasPrefix(got, "OK") || !strings.Contains(got, "uncounted") {
			t.Errorf("a call without room got %s", got)
		}
	}
}

const mixed = `
domain: shop
descriptors:
  - {key: login, rate_limit: {name: logins, unit: minute, requests_per_unit: 5}}
  - {key: user, shadow_mode: true, rate_limit: {unit: minute, requests_per_unit: 5}}
  - {key: staff, rate_limit: {unlimited: true}}
  - {key: robot, rate_limit: {unlimited: true, replaces: [{name: logins}]}}
  - {key: path, value: "/free/*.png", rate_limit: {unlimited: true}}
  - {key: path, rate_limit: {unit: minute, requests_per_unit: 5}}
  - {key: agent, value: "*bot*", rate_limit: {unit: minute, requests_per_unit: 5}}
`

// dialFlooded returns a connection on which no call has room, to an edge that enforces some of its rules.
func dialFlooded(t *testing.T, server, client *tls.Config) *grpc.ClientConn {
	const room = 1 << 20
	conn := dial(t, start(t, mixed, Config{Buffers: share.NewPool(room), TLS: server}).listen(t), client)
	for range 2 * room / callBytes {
		if _, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, shouldRateLimit); err != nil {
			t.Fatal(err)
		}
		// Without this wait, refusals pile up and hold room, which they give back after the flood.
		callAs(conn, "", "shop", "staff=flood")
	}
	return conn
}

func TestAFloodAdmitsManyDescriptorsThatCannotRefuse(t *testing.T) {
	conn := dialFlooded(t, nil, nil)
	for last, want := range map[string]string{"staff=bob": "OK", "user=ann": "OK", "login=ann": "OVER_LIMIT"} {
		if got := callAs(conn, "", "shop", append(slices.Repeat([]string{"staff=bob"}, maxDescriptors), last)...); !strings.HasPrefix(got, want) {
			t.Errorf("with %s at its end, it got %.100s", last, got)
		}
	}
}

func TestAFloodRefusesOnlyThoseWhoseOwnRulesCanRefuse(t *testing.T) {
	conn := dialFlooded(t, nil, nil)
	for descriptors, want := range map[string]string{
		"user=ann": "OK", "staff=bob": "OK", "unknown=cy": "OK", "login=di,robot=di": "OK",
		"login=ann": "OVER_LIMIT", "staff=bob,login=bob": "OVER_LIMIT",
		"login=ann," + rules.HitsKey + "=2": "OVER_LIMIT", // which the skimmer leaves to the handler
	} {
		if got := callAs(conn, "", "shop", strings.Split(descriptors, ",")...); !strings.HasPrefix(got, want) {
			t.Errorf("a call for %s got %s", descriptors, got)
		}
	}
}

func TestAShedCallWhoseRequestNeverComesIsRefused(t *testing.T) {
	own := authtest.NewCertificate(t)
	for _, secure := range [][2]*tls.Config{{}, {own.Server, own.Client}} {
		conn := dialFlooded(t, secure[0], secure[1])
		stream, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, shouldRateLimit)
		if err != nil {
			t.Fatal(err)
		}
		var response rls.RateLimitResponse
		if got := describe(&response, stream.RecvMsg(&response)); !strings.HasPrefix(got, "OVER_LIMIT") {
			t.Errorf("it got %s", got)
		}
		if got := callAs(conn, "", "shop", "staff=bob"); !strings.HasPrefix(got, "OK") {
			t.Errorf("the next call got %s", got)
		}
	}
}

func TestAFloodJudgesALongRequestByItsOwnRules(t *testing.T) {
	own := authtest.NewCertificate(t)
	for _, secure := range [][2]*tls.Config{{}, {own.Server, own.Client}} {
		conn := dialFlooded(t, secure[0], secure[1])
		for _, bytes := range []int{6000, 20_000} { // in one frame, and in two
			// On a busy machine a request may be held up behind its headers, and then it is refused.
			requireOwnRulesDecide(t, conn, bytes, 20, 2)
		}
	}
}

func TestARequestThatIsTooLargeIsJudgedByItsOwnRules(t *testing.T) {
	pool := share.NewPool(1 << 20)
	conn := dial(t, start(t, mixed, Config{Buffers: pool}).listen(t), nil)
	for _, bytes := range []int{120 << 10, 1 << 20, largeRequestBytes} { // no room to decode, none to receive, and too long
		requireOwnRulesDecide(t, conn, bytes, 1, 0)
	}
	eventually(t, "all is given back", func() bool { return pool.Taken() == 0 })
}

// Each request here follows the headers of all the calls, in the same packet.
func TestAFloodJudgesEveryRequestThatHasComeByItsOwnRules(t *testing.T) {
	const mostCalls = 4096
	most := slices.Repeat([]string{"staff=bob"}, maxDescriptors-1)
	requests := [][]string{{"staff=bob"}, {"login=bob"}, append([]string{"user=ann"}, most...), append(most, "login=ann"), {"user=bob"}}
	conn, err := net.Dial("tcp", start(t, mixed, Config{}).listen(t))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	c := greet(conn)
	go func() {
		for i := range mostCalls {
			writeHeaders(c.frames, i, shouldRateLimit)
		}
		var packet bytes.Buffer
		frames := http2.NewFramer(&packet, nil)
		for i := range requests {
			writeHeaders(frames, mostCalls+i, shouldRateLimit)
		}
		for i, descriptors := range requests {
			message, _ := proto.Marshal(makeRequest("shop", descriptors...))
			frames.WriteData(uint32(2*(mostCalls+i)+1), true, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...))
		}
		c.Write(packet.Bytes())
	}()
	got := make([]string, len(requests))
	for slices.Contains(got, "") {
		switch frame, err := c.frames.ReadFrame(); f := frame.(type) {
		case nil:
			t.Fatal(err)
		case *http2.DataFrame:
			response := new(rls.RateLimitResponse)
			proto.Unmarshal(f.Data()[5:], response)
			got[f.StreamID/2-mostCalls] = response.OverallCode.String()
		}
	}
	if fmt.Sprint(got) != "[OK OVER_LIMIT OK OVER_LIMIT OK]" {
		t.Errorf("got %v", got)
	}
}

// Its requests are the dearest to shed: as many descriptors as there may be, and values that must be searched.
func TestAFloodOfDearRequestsEnds(t *testing.T) {
	f := start(t, mixed, Config{Buffers: share.NewPool(1 << 20)})
	conn := dial(t, f.listen(t), nil)
	request := makeRequest("shop", append(slices.Repeat([]string{"agent=" + strings.Repeat("bo", 16)}, maxDescriptors-1), "login=flood")...)
	ends := time.Now().Add(time.Second)
	var callers sync.WaitGroup
	for range 200 {
		callers.Go(func() {
			for time.Now().Before(ends) {
				ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
				conn.Invoke(ctx, shouldRateLimit, request, new(rls.RateLimitResponse))
				cancel()
			}
		})
	}
	callers.Wait()
	for !strings.HasPrefix(callAs(conn, "", "shop", "login=ann"), "OK") && time.Since(ends) < time.Minute {
	}
	refused := testutil.ToFloat64(f.server.metrics.crowdedOut) + testutil.ToFloat64(f.server.metrics.tooLarge)
	if t.Logf("%v calls were refused, and one was served %v after the flood", refused, time.Since(ends)); refused == 0 || time.Since(ends) > 2*time.Second {
		t.Fail()
	}
}

// requireOwnRulesDecide sends requests with a value of that length, for which there must be no room.
// Of so many calls that are to be admitted, the spare ones may be refused. None may fail.
func requireOwnRulesDecide(t *testing.T, conn *grpc.ClientConn, bytes, calls, spare int) {
	t.Helper()
	half := strings.Repeat("x", bytes/2)
	for descriptors, want := range map[string]string{
		"staff=~~": "OK", "user=~~": "OK", "unknown=~~": "OK", "login=~~,robot=di": "OK", "path=/free/~~.png": "OK",
		"login=~~": "OVER_LIMIT", "staff=~~,login=bob": "OVER_LIMIT", "path=/free/~.png~": "OVER_LIMIT", "agent=~bot~": "OVER_LIMIT",
		"agent=~bat~": "OK",
	} {
		refused := 0
		for range calls {
			switch got := callAs(conn, "", "shop", strings.Split(strings.ReplaceAll(descriptors, "~", half), ",")...); {
			case strings.HasPrefix(got, want):
			case strings.HasPrefix(got, "OVER_LIMIT"):
				refused++
			default:
				t.Fatalf("a call for %s of %d bytes got %s", descriptors, bytes, got)
			}
		}
		if refused > spare {
			t.Errorf("%d of %d calls for %s of %d bytes were refused", refused, calls, descriptors, bytes)
		}
	}
}

// Such a request waits behind HTTP/2's window, while other calls begin.
func TestAFloodRefusesNoHeldUpRequestWhoseOwnRulesCannotRefuse(t *testing.T) {
	conn := dialFlooded(t, nil, nil)
	knownbug.Expect(t, "A21", "got OVER_LIMIT", func() error {
		for range 20 { // a call may find room that another has just given back
			stream, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, shouldRateLimit)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, shouldRateLimit); err != nil {
				t.Fatal(err)
			}
			callAs(conn, "", "shop", "staff="+strings.Repeat("x", 100<<10))
			stream.SendMsg(makeRequest("shop", "staff=ann"))
			var response rls.RateLimitResponse
			switch got := describe(&response, stream.RecvMsg(&response)); {
			case strings.HasPrefix(got, "OVER_LIMIT"):
				return fmt.Errorf("a call for an unlimited rule got %s", got)
			case !strings.HasPrefix(got, "OK"):
				t.Fatalf("it got %s", got)
			}
		}
		return nil
	})
}

// Calls that were reset are gone for Envoy, which sends more. Here they count until they are answered.
func TestACallBeyondTheConnectionsLimitIsRefused(t *testing.T) {
	const mostCalls = 4096
	c := dialRaw(t, start(t, shopAndBank, Config{}))
	go func() {
		for i := range mostCalls + 1 {
			writeHeaders(c.frames, i, shouldRateLimit)
		}
	}()
	for {
		switch frame, err := c.frames.ReadFrame(); f := frame.(type) {
		case nil, *http2.RSTStreamFrame:
			t.Fatalf("got %v, %v", frame, err)
		case *http2.DataFrame:
			response := new(rls.RateLimitResponse)
			if proto.Unmarshal(f.Data()[5:], response); response.OverallCode != rls.RateLimitResponse_OVER_LIMIT {
				t.Errorf("got %v", response)
			}
			return
		}
	}
}

func TestACallBeyondTheConnectionsLimitIsJudgedByItsOwnRules(t *testing.T) {
	const mostCalls = 4096
	c := dialRaw(t, start(t, mixed, Config{}))
	go func() {
		for i := range mostCalls {
			writeHeaders(c.frames, i, shouldRateLimit)
		}
		writeCall(c.frames, mostCalls, shouldRateLimit, makeRequest("shop", "staff=bob"))
	}()
	for {
		switch frame, err := c.frames.ReadFrame(); f := frame.(type) {
		case nil:
			t.Fatal(err)
		case *http2.DataFrame:
			response := new(rls.RateLimitResponse)
			if proto.Unmarshal(f.Data()[5:], response); response.OverallCode != rls.RateLimitResponse_OK {
				t.Errorf("a call for an unlimited rule got %v", response)
			}
			return
		}
	}
}

// What becomes of requests while the cluster is down is for Envoy's failure mode to say.
func TestCallsThatAreShedInAnOutageFail(t *testing.T) {
	const room = 1 << 20
	pool := share.NewPool(room)
	f := start(t, shopAndBank, Config{Buffers: pool})
	f.backend.shed = []string{"shop:user=late#w60000"}
	conn := dial(t, f.listen(t), nil)
	f.server.progress.Asked(time.Now().Add(-time.Minute))
	if got := callAs(conn, "", "shop", "user=late"); got != "error Unavailable" {
		t.Errorf("a call that the queue shed got %s", got)
	}
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	for range 2 * room / callBytes {
		if _, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, shouldRateLimit); err != nil {
			t.Fatal(err)
		}
	}
	if got := callAs(conn, "", "shop", "user=ann"); got != "error ResourceExhausted" {
		t.Errorf("a call without room got %s", got)
	}
}

func TestACallThatWaitedThroughAStallIsNotBlamedOnAFlood(t *testing.T) {
	var p submit.Progress
	at := func(ms time.Duration) time.Time { return time.Unix(1, 0).Add(ms * time.Millisecond) }
	p.Asked(at(0))
	p.Answered(at(10))
	if p.Asked(at(5000)); !p.Steady(at(5000), at(5100)) {
		t.Error("an idle time passes for a stall")
	}
	if p.Asked(at(5900)); p.Steady(at(5900), at(5900)) {
		t.Error("a new question hides a stall")
	}
	if p.Answered(at(6000)); p.Steady(at(5900), at(6001)) || !p.Steady(at(6001), at(6002)) {
		t.Error("the stall's end does not part the calls that waited from later ones")
	}
}

func TestTheEdgesOwnBacklogIsNoOutage(t *testing.T) {
	f := start(t, shopAndBank, Config{})
	checks, err := makeChecks(f.server.config.Rules.Rules().Domain("shop"), makeRequest("shop", "user=ann"))
	if err != nil {
		t.Fatal(err)
	}
	line := ask.NewLine(f.backend, func() {})
	defer line.Close()
	now := time.Now()
	arrived := now.Add(-time.Minute)
	user, err := authtest.Users(t).AuthenticateHeader(authtest.Bearer("gateway"))
	if err != nil {
		t.Fatal(err)
	}
	done := func(err error) { t.Errorf("the cluster was not asked: %v", err) }
	c := charging{line: line, progress: &f.server.progress, caller: ask.Caller{User: user, Arrived: arrived}, arrived: arrived, checks: checks, done: done}
	if c.start(); !c.progress.steady(arrived, now) {
		t.Error("the cluster is blamed for the time in which a call waited to be read")
	}
}

func TestADeniedCallBeginsNoOutage(t *testing.T) {
	own := authtest.NewCertificate(t)
	f := start(t, shopAndBank, Config{Users: authtest.Users(t), TLS: own.Server})
	conn := dial(t, f.listen(t), own.Client)
	if got := callAs(conn, authtest.Bearer("reader"), "shop", "user=ann"); got != "error PermissionDenied" {
		t.Fatalf("it got %s", got)
	}
	if later := time.Now().Add(time.Minute); !f.server.progress.steady(later, later) {
		t.Error("the edge waits for an answer to what it never asked")
	}
}

func TestALullAfterARefusalIsNoOutage(t *testing.T) {
	backends := new(submit.Progress)
	f := start(t, shopAndBank, Config{Progress: backends})
	f.backend.shed = []string{"shop:user=late#w60000"}
	conn := dial(t, f.listen(t), nil)
	callAs(conn, "", "shop", "user=late")
	time.Sleep(timeouts.EnvoyOutage + time.Millisecond)
	if got := callAs(conn, "", "shop", "user=late"); !strings.HasPrefix(got, "OVER_LIMIT") {
		t.Errorf("a call that was shed got %s", got)
	}
	backends.Asked(time.Now().Add(-time.Minute))
	if got := callAs(conn, "", "shop", "user=late"); got != "error Unavailable" {
		t.Errorf("once the backend gets no answers either, it got %s", got)
	}
}

// A flood can hold a call up anywhere: in Envoy, in the sockets, or behind the edge.
func TestACallThatEnvoyGivesUpOnGetsNobodyPastALimit(t *testing.T) {
	f := start(t, shopAndBank, Config{})
	heldUp := make(chan struct{})
	defer close(heldUp)
	f.backend.observe = func(submit.Terms) { <-heldUp }
	client := rls.NewRateLimitServiceClient(dial(t, f.listen(t), nil))
	knownbug.Expect(t, "A20", "DeadlineExceeded", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		_, err := client.ShouldRateLimit(ctx, makeRequest("shop", "user=ann"))
		return err
	})
}

// TCP and TLS may end a read anywhere in what a client wrote at once.
func TestAShedCallWaitsForARequestThatComesInALaterRead(t *testing.T) {
	const mostCalls = 4096
	c := dialRaw(t, start(t, mixed, Config{})) // whose reads are short
	go func() {
		for i := range mostCalls + 10 {
			writeHeaders(c.frames, i, shouldRateLimit)
		}
		message, _ := proto.Marshal(makeRequest("shop", "staff="+strings.Repeat("x", 100<<10)))
		for piece := range slices.Chunk(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...), 16<<10) {
			c.frames.WriteData(2*mostCalls+1, false, piece)
		}
	}()
	for {
		switch frame, err := c.frames.ReadFrame(); f := frame.(type) {
		case nil:
			t.Fatal(err)
		case *http2.DataFrame:
			if f.StreamID != 2*mostCalls+1 {
				continue
			}
			response := new(rls.RateLimitResponse)
			if proto.Unmarshal(f.Data()[5:], response); response.OverallCode != rls.RateLimitResponse_OK {
				t.Errorf("a call for an unlimited rule got %v", response)
			}
			return
		}
	}
}

func TestAShedCallDoesNotWaitBehindAMorePatientOne(t *testing.T) {
	const mostCalls = 4096
	c := dialRaw(t, start(t, mixed, Config{}))
	go func() {
		for i := range mostCalls {
			writeHeaders(c.frames, i, shouldRateLimit)
		}
		writeHeaders(c.frames, mostCalls, shouldRateLimit)
		writeHeaders(c.frames, mostCalls+1, shouldRateLimit, [2]string{"grpc-timeout", "4m"})
	}()
	for {
		switch frame, err := c.frames.ReadFrame(); f := frame.(type) {
		case nil:
			t.Fatal(err)
		case *http2.DataFrame:
			if f.StreamID/2 != mostCalls+1 {
				t.Error("the call without a timeout was answered first")
			}
			return
		}
	}
}
