package examples

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
)

// TestGuardedEdge shows that --users and --tls-cert reach the gRPC and HTTP
// ports of a real edge. The front ends' own tests go through every command.
func TestGuardedEdge(t *testing.T) {
	own, foreign := authtest.NewCertificate(t), authtest.NewCertificate(t)
	cluster := localtest.New(t, local.Config{
		Replicas: 1, Edges: 1, Rules: "envoy/rules",
		EdgeFlags: []string{"--users", authtest.UsersFile(t), "--tls-cert", own.Cert, "--tls-key", own.Key},
	})
	edge := cluster.Edges[0]
	edge.Client = status.NewClient(own.Client)
	must(t, cluster.Start(localtest.Context(t)))
	gateway := authtest.Bearer("gateway")

	for name, c := range map[string]struct {
		credential string
		authority  authtest.Certificate
		admitted   bool
	}{
		"the gateway":       {gateway, own, true},
		"no credential":     {"", own, false},
		"a wrong secret":    {gateway + "x", own, false},
		"a reader":          {authtest.Bearer("reader"), own, false},
		"another authority": {gateway, foreign, false},
	} {
		t.Run(name+" on HTTP", func(t *testing.T) {
			client := status.NewClient(c.authority.Client)
			client.Authorization = c.credential
			body, err := client.Do(t.Context(), http.MethodGet, edge.HTTP, "/v1/gate?key=shop:k&limit=9&period_ms=1000")
			if err == nil {
				body.Close()
			}
			if (err == nil) != c.admitted {
				t.Errorf("got error %v", err)
			}
		})
		t.Run(name+" through Envoy", func(t *testing.T) {
			e, _ := startEnvoy(t, edge, securing(c.credential, c.authority.CA)...)
			want := map[bool]int{true: 200, false: 500}[c.admitted] // the example denies on failure
			e.get("X-Api-Key: ann").expect(t, want, "")
		})
	}
}

// securing returns the edits that give the Envoy example a credential and TLS.
func securing(credential, caFile string) (oldNew []string) {
	const service, cluster = "envoy_grpc: {cluster_name: tallyhouse}", "    - name: tallyhouse\n"
	return []string{
		service, service + "\n" + strings.Repeat(" ", 26) + fmt.Sprintf("initial_metadata: [{key: authorization, value: %q}]", credential),
		cluster, cluster + fmt.Sprintf(`      transport_socket:
        name: envoy.transport_sockets.tls
        typed_config:
          "@type": type.googleapis.com/envoy.extensions.transport_sockets.tls.v3.UpstreamTlsContext
          common_tls_context:
            alpn_protocols: [h2]
            validation_context: {trusted_ca: {filename: %q}}
`, caFile),
	}
}
