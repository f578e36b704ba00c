package server_test

import (
	"path/filepath"
	"testing"
	"time"

	common "github.com/envoyproxy/go-control-plane/envoy/extensions/common/ratelimit/v3"
	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

func TestAnEdgeKeepsWaitingReportsInItsFolder(t *testing.T) {
	t.Parallel()
	folder := filepath.Join(t.TempDir(), "reports")
	c := localtest.Start(t, local.Config{Replicas: 1, Edges: 1, Rules: "../../../examples/envoy/rules", EdgeFlags: []string{"--reports-dir", folder}})
	conn, err := grpc.NewClient(c.Edges[0].GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	c.Replicas[0].Kill()
	entries := []*common.RateLimitDescriptor_Entry{{Key: "step", Value: "end"}, {Key: "level", Value: "acme"}, {Key: "call", Value: "a"}}
	go rls.NewRateLimitServiceClient(conn).ShouldRateLimit(t.Context(), &rls.RateLimitRequest{Domain: "llm", Descriptors: []*common.RateLimitDescriptor{{Entries: entries}}})
	for patience := localtest.Context(t); patience.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if saved, _ := filepath.Glob(filepath.Join(folder, "*.saved")); saved != nil {
			c.Edges[0].Kill()
			return
		}
	}
	t.Error("the end was never saved")
}
