package server_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	common "github.com/envoyproxy/go-control-plane/envoy/extensions/common/ratelimit/v3"
	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/protobuf/proto"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/process/server"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const leastMemoryMiB = 160

// plainBinary leaves out the race detector, whose memory is not ours to bound.
func plainBinary(t *testing.T) string {
	if _, err := os.Stat("/proc/self/status"); err != nil {
		t.Skip("this system does not say what a process's peak memory was")
	}
	return localtest.PlainBinary(t)
}

func startSmall(t *testing.T, config local.Config) *local.Cluster {
	config.Binary = plainBinary(t)
	config.ServeFlags = []string{"--max-disk=64MiB", fmt.Sprintf("--max-memory=%dMiB", leastMemoryMiB)}
	return localtest.Start(t, config)
}

func checkPeak(t *testing.T, p *local.Process, boundMiB int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID()))
	must(t, err)
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	var kib int
	_, err = fmt.Sscan(peak, &kib)
	must(t, err)
	if t.Logf("%s's peak was %d MiB", p.Name, kib>>10); kib>>10 >= boundMiB {
		t.Errorf("that is over %d", boundMiB)
	}
}

// hoard opens connections that each say hello and then repeat a request, and
// read nothing. It returns when they can send no more, or have sent it enough.
func hoard(t *testing.T, addr string, connections int, hello string, request []byte, times int) {
	var hoarders sync.WaitGroup
	for range connections {
		conn := say(t, addr, hello)
		conn.(*net.TCPConn).SetReadBuffer(4096)
		conn.(*net.TCPConn).SetWriteBuffer(128 << 10)
		hoarders.Go(func() {
			for range times {
				conn.SetWriteDeadline(time.Now().Add(time.Second))
				if _, err := conn.Write(request); err != nil {
					return
				}
			}
		})
	}
	hoarders.Wait()
	time.Sleep(time.Second) // for the server to work through its sockets
}

const (
	helloNative  = "TH.NATIVE\r\n\x01\x00\x00\x00\x01\x01"
	kindCommands = 3
)

func nativeFrame(cmd []byte, payloadBytes int) []byte {
	payload := submit.Pack{0} // the default timeout
	for len(payload) < payloadBytes {
		payload = payload.Append(1, cmd)
	}
	return append(append(binary.LittleEndian.AppendUint32(nil, uint32(len(payload))), kindCommands), payload...)
}

func TestNativeClientsThatDoNotReadStayInsideTheBound(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	get := command.Op{Kind: command.KindGet, Key: []byte(strings.Repeat("k", 30))}.Append(nil)
	for name, attack := range map[string]struct {
		connections int
		frame       []byte
		times       int
	}{
		"refused commands":  {40, nativeFrame(nil, 60<<10), 22},
		"sound commands":    {40, nativeFrame(get, 60<<10), 64},
		"unfinished frames": {60, nativeFrame(command.Command(strings.Repeat("x", 60<<10)), 4000<<10)[:4000<<10], 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := startSmall(t, local.Config{Replicas: 1})
			ctx := localtest.Context(t)
			hoard(t, c.Replicas[0].Addr, attack.connections, helloNative, attack.frame, attack.times)

			latecomer, err := client.Dial(ctx, c.Addrs())
			must(t, err)
			defer latecomer.Close()
			if got, err := latecomer.Incr(ctx, "k", 1); got != 1 || err != nil {
				t.Errorf("beside the hoarders, a client got %d, %v", got, err)
			}
			checkPeak(t, c.Replicas[0], leastMemoryMiB)
		})
	}
}

func http2Frame(kind, flags byte, stream int, payload []byte) []byte {
	frame := append(binary.BigEndian.AppendUint32(nil, uint32(len(payload)))[1:], kind, flags)
	return append(binary.BigEndian.AppendUint32(frame, uint32(stream)), payload...)
}

const kindData, kindHeaders, endStream, endHeaders = 0, 1, 1, 4

func callHeaders(stream int, metadata ...[2]string) []byte {
	return headersFor(rls.RateLimitService_ShouldRateLimit_FullMethodName, stream, metadata...)
}

func headersFor(method string, stream int, metadata ...[2]string) []byte {
	var headers []byte
	for _, h := range append([][2]string{
		{":method", "POST"}, {":scheme", "http"}, {":authority", "x"},
		{":path", method}, {"content-type", "application/grpc"},
	}, metadata...) {
		headers = fmt.Appendf(headers, "\x00%c%s%c%s", len(h[0]), h[0], len(h[1]), h[1])
	}
	return http2Frame(kindHeaders, endHeaders, stream, headers)
}

// unfinishedCall promises a request of 192 KiB, and sends 60 KiB of it.
func unfinishedCall(stream int) []byte {
	return slices.Concat(
		callHeaders(stream),
		http2Frame(kindData, 0, stream, []byte{0, 0, 3, 0, 0}),
		bytes.Repeat(http2Frame(kindData, 0, stream, make([]byte, 15<<10)), 4))
}

// An edge's buffers are limited to 256 MiB.
func TestUnfinishedGRPCCallsStayInsideTheBuffers(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	edge := startSmall(t, local.Config{Replicas: 1, Edges: 1, Rules: "../../../examples/envoy/rules"}).Edges[0]
	for range 2 {
		conn := say(t, edge.GRPC, helloGRPC)
		go io.Copy(io.Discard, conn)
		for call := range 4000 {
			if _, err := conn.Write(unfinishedCall(2*call + 1)); err != nil {
				break
			}
		}
	}
	checkPeak(t, edge, 300)
}

// wholeCall has 12 KB of metadata, which gRPC keeps until it has sent the response.
func wholeCall(t *testing.T, stream int) []byte {
	request, err := proto.Marshal(&rls.RateLimitRequest{Domain: "shop", Descriptors: []*common.RateLimitDescriptor{{}}})
	must(t, err)
	padding := slices.Repeat([][2]string{{"padding", strings.Repeat("x", 120)}}, 100)
	message := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(request))), request...)
	return append(callHeaders(stream, padding...), http2Frame(kindData, endStream, stream, message)...)
}

func TestUnreadGRPCResponsesStayInsideTheBuffers(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const kindSettings, shutWindows = 4, "\x00\x04\x00\x00\x00\x00"
	edge := startSmall(t, local.Config{Replicas: 1, Edges: 1, Rules: "../../../examples/envoy/rules"}).Edges[0]
	for range 12 {
		conn := say(t, edge.GRPC, helloGRPC+string(http2Frame(kindSettings, 0, 0, []byte(shutWindows))))
		go io.Copy(io.Discard, conn)
		for call := range 4000 {
			if _, err := conn.Write(wholeCall(t, 2*call+1)); err != nil {
				break
			}
		}
	}
	checkPeak(t, edge, 300)
}

func TestAnEdgeStaysUnderItsCeiling(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const connections, each = 1000, 150
	edge := startSmall(t, local.Config{
		Replicas: 1, Edges: 1, Rules: "../../../examples/envoy/rules", EdgeFlags: []string{fmt.Sprint("--max-connections=", connections)},
	}).Edges[0]
	var limit float64
	_, figure, _ := strings.Cut(httpAs(t, edge, "", "GET /metrics"), "\ngo_gc_gomemlimit_bytes ")
	fmt.Sscan(figure, &limit)
	ctx, redis := localtest.Context(t), connect(t, edge)
	must(t, redis.Set(ctx, "long", strings.Repeat("x", 48_000), 0).Err())
	hash, err := redis.ScriptLoad(ctx, "return redis.call('get', KEYS[1]) --"+strings.Repeat("x", 30_000)).Result()
	must(t, err)
	var calls, headers []byte
	for call := range 200 {
		calls = append(calls, unfinishedCall(2*call+1)...)
	}
	for header := range 3500 {
		headers = fmt.Appendf(headers, "a%d:\r\n", header)
	}
	get := command.Op{Kind: command.KindGet, Key: []byte("long")}.Append(nil)

	var attacks sync.WaitGroup
	attack := func(addr, hello string, request []byte, times int) {
		attacks.Go(func() { hoard(t, addr, each, hello, request, times) })
	}
	attack(edge.Addr, "", []byte("GET long\r\n"), 1000)
	attack(edge.Addr, "", []byte("EVALSHA "+hash+" 1 long\r\n"), 200)
	attack(edge.Addr, helloNative, nativeFrame(get, 1<<10), 4)
	attack(edge.GRPC, helloGRPC, calls, 1)
	attack(edge.HTTP, "GET / HTTP/1.1\r\n", headers, 1)
	attack(edge.HTTP, "", []byte("GET /v1/get?key=long HTTP/1.1\r\nHost: localhost\r\n\r\n"), 100)
	attacks.Wait()
	// So few connections stay far below the ceiling. Many would pass it with garbage, unless the collector knows it.
	ceiling := server.EdgeMemoryBytes(connections, false)
	if checkPeak(t, edge, int(ceiling>>20)); limit > float64(ceiling) || limit == 0 {
		t.Errorf("the collector lets it grow to %.0f bytes", limit)
	}
}
