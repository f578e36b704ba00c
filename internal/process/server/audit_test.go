package server_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// wantAudited waits for lines in the audit log. In them, FROM stands for a client's address.
func wantAudited(t *testing.T, p *local.Process, lines ...string) {
	t.Helper()
	for _, line := range lines {
		pattern := regexp.MustCompile("msg=audit " + strings.ReplaceAll(regexp.QuoteMeta(line), "FROM", `from=127\.0\.0\.1:\d+`))
		eventually(t, p.Name+" logs "+line, func() bool { return pattern.MatchString(p.LogTail(1 << 20)) })
	}
}

func TestEveryFrontEndIsAudited(t *testing.T) {
	t.Parallel()
	const typo, foreignKey = "a secret in the wrong place", `detail="User acme has no permissions to access the 'globex:`
	c := startTenants(t, "--log-level=error")
	for _, p := range c.Processes() {
		say(t, p.Addr, fmt.Sprintf("AUTH acme %q\r\nAUTH %q x\r\nGET k\r\n", typo, typo))
		httpAs(t, p, "", "GET /metrics", "Authorization: Bearer globex:"+typo)
		// The header that the gate reads must not cover for the one that the rest do.
		httpAs(t, p, "", "GET /v1/get?key=k", "Authorization: Bearer root:"+typo, "Tallyhouse-Authorization: Bearer acme:"+tenantSecret)
		wantAudited(t, p,
			`event=login_failed user=acme via=resp FROM detail="wrong secret"`,
			`event=login_failed via=resp FROM detail="unknown user"`,
			`event=login_failed via=resp FROM detail="no credential"`,
			`event=login_failed user=globex via=http FROM detail="wrong secret"`,
			`event=login_failed user=root via=http FROM detail="wrong secret"`)

		respAs(t, p, "acme", "GET", "globex:\nmsg=audit event=forged")
		respAs(t, p, "acme", "EVAL", "return redis.call('DEL', KEYS[1])", 1, "acme:budget")
		rawClient(t, p, "acme")(command.Op{Kind: command.KindGet, Key: []byte("globex:native")}.Append(nil))
		httpAs(t, p, "acme", "GET /v1/get?key=globex:http")
		httpAs(t, p, "acme", "GET /debug/pprof/")
		wantAudited(t, p,
			`event=denied user=acme via=resp FROM `+foreignKey+`\nmsg=audit event=forged' key"`,
			`event=denied user=acme via=resp FROM detail="this user has no permissions to run the 'del' command`,
			`event=denied user=acme via=native FROM `+foreignKey+`native'`,
			`event=denied user=acme via=http FROM `+foreignKey+`http'`,
			`event=denied user=acme via=http FROM detail="/debug/pprof/ needs an admin`)

		for _, words := range [][]any{{"FLUSHALL"}, {"SCRIPT", "FLUSH"}, {"TH.PURGE", "IDS", "acme:", 0}, {"CLIENT", "KILL", "USER", "acme"}} {
			respAs(t, p, "root", words...)
		}
		httpAs(t, p, "root", "GET /debug/pprof/heap")
		wantAudited(t, p,
			`event=admin action=flushall user=root via=resp FROM`,
			`event=admin action="script flush" user=root via=resp FROM`,
			`event=admin action=th.purge user=root via=resp FROM detail="ids under 'acme:'"`,
			`event=admin action="client kill" user=root via=resp FROM detail="closed `,
			`event=admin action=profile user=root via=http FROM detail=/debug/pprof/heap`)
	}

	replica, edge := c.Replicas[0], c.Edges[0]
	must(t, replica.Checkpoint(localtest.Context(t)))
	wantAudited(t, replica, `event=admin action=checkpoint user=root via=http FROM`)
	grpcAs(t, edge, "nobody", "ann")
	grpcAs(t, edge, "globex", "ann")
	wantAudited(t, edge, `event=login_failed via=grpc FROM detail="unknown user"`, `event=denied user=globex via=grpc FROM`)

	for _, p := range c.Processes() {
		if log := p.LogTail(1 << 20); strings.Contains(log, typo) || strings.Contains(log, tenantSecret) || strings.Contains(log, "\nmsg=") {
			t.Errorf("%s logged a secret or a forged line:\n%s", p.Name, log)
		}
	}
}

func TestReloadsAreAudited(t *testing.T) {
	t.Parallel()
	edge := startTenants(t).Edges[0]
	editUsers(t, edge, "name: globex, role: spend", "name: initech, role: spend")
	wantAudited(t, edge, `event=reloaded action=users detail="removed user globex, added user initech"`)
	editUsers(t, edge, "name: acme, role: spend", "name: acme, role: admin")
	wantAudited(t, edge, `event=reloaded action=users detail="changed user acme"`)
	editUsers(t, edge, "users:", "tenants: [{name: acme, prefixes: ['acme:']}]\nusers:")
	wantAudited(t, edge, `event=reloaded action=users detail="added tenant acme"`)
	editUsers(t, edge, "users:", "users: [")
	wantAudited(t, edge, `event=reload_failed action=users`)
	if got := metric(t, edge, `audit_events_total{event="reloaded"}`); got != 3 {
		t.Errorf("%v reloads were logged, for 3 changes", got)
	}
}

func TestAFloodOfDenialsIsCountedAndHidesNoAdmin(t *testing.T) {
	t.Parallel()
	const flood = 5000
	edge := startTenants(t).Edges[0]
	conn := say(t, edge.Addr, fmt.Sprintf("AUTH acme %q\r\n%sQUIT\r\n", tenantSecret, strings.Repeat("GET globex:k\r\n", flood)))
	if !ends(conn) {
		t.Fatal("the flood was not answered")
	}
	must(t, respAs(t, edge, "root", "SCRIPT", "FLUSH"))
	events, dropped := metric(t, edge, `audit_events_total{event="denied"}`), metric(t, edge, `audit_lines_dropped_total{event="denied"}`)
	must(t, edge.Stop())

	log := edge.LogTail(1 << 20)
	written, admitted := strings.Count(log, "event=denied"), 0
	for _, line := range regexp.MustCompile(`event=dropped of=denied user=acme lines=(\d+)`).FindAllStringSubmatch(log, -1) {
		var n int
		fmt.Sscan(line[1], &n)
		admitted += n
	}
	if events != flood || written > 50 || written+admitted != flood || float64(admitted) != dropped {
		t.Errorf("of %d denials, %d were written and %d said to be dropped; the metrics say %v and %v", flood, written, admitted, events, dropped)
	}
	wantAudited(t, edge, `event=admin action="script flush" user=root`)
}

func TestCertificatesAreWatched(t *testing.T) {
	t.Parallel()
	creds := newCredentials(t)
	c := localtest.New(t, local.Config{Replicas: 1, ServeFlags: smallBounds})
	p := c.Replicas[0]
	creds.equip(t, p)
	must(t, c.Start(localtest.Context(t)))
	hoursLeft := func(certificate string) float64 {
		body, err := p.Client.Do(t.Context(), http.MethodGet, p.HTTP, "/metrics")
		must(t, err)
		defer body.Close()
		page, _ := io.ReadAll(body)
		_, figure, _ := strings.Cut(string(page), `tallyhouse_certificate_expiry_timestamp_seconds{certificate="`+certificate+`"} `)
		var end float64
		fmt.Sscan(figure, &end)
		return math.Round(time.Until(time.Unix(int64(end), 0)).Hours())
	}
	if own, authority := hoursLeft("own"), hoursLeft("authority"); own != 1 || authority != 10*365*24 {
		t.Errorf("the certificate has %v hours left, and the authority %v", own, authority)
	}

	files, err := creds.authority.Issue(auth.Subject{Name: p.Name, Hosts: []string{"127.0.0.1"}, Replica: true, Lifetime: 48 * time.Hour})
	must(t, err)
	wantAudited(t, p, `event=reloaded action=certificates detail="changed this process's certificate"`)
	if own := hoursLeft("own"); own != 48 {
		t.Errorf("the renewed certificate has %v hours left", own)
	}

	// Of several authorities, the one that ends first counts.
	lasting, _ := os.ReadFile(files.CA)
	brief, _ := os.ReadFile(files.Cert)
	must(t, os.WriteFile(filepath.Join(creds.dir, "both"), slices.Concat(lasting, brief), 0o600))
	must(t, os.Rename(filepath.Join(creds.dir, "both"), files.CA))
	eventually(t, "the briefer authority counts", func() bool { return hoursLeft("authority") == 48 })

	if conn, err := tls.Dial("tcp", p.Peer, creds.trust); err == nil {
		defer conn.Close()
	}
	wantAudited(t, p, `event=login_failed via=peer FROM detail="tls: client didn't provide a certificate"`)
}

func TestAKilledEdgeConnectsAgain(t *testing.T) {
	t.Parallel()
	c := startTenants(t)
	admin := redis.NewClient(&redis.Options{Addr: c.Replicas[0].Addr, Username: "root", Password: tenantSecret, ReadTimeout: localtest.Timeout})
	defer admin.Close()
	edgesLink := regexp.MustCompile(`(?m)^id=(\d+) .* user=edge .* cmd=th.native$`)
	before := edgesLink.FindStringSubmatch(admin.ClientList(t.Context()).Val())
	if killed, err := admin.ClientKillByFilter(t.Context(), "USER", "edge").Result(); before == nil || killed != 1 {
		t.Fatalf("listed %q, and killed %d: %v", before, killed, err)
	}
	eventually(t, "the edge is back", func() bool {
		after := edgesLink.FindStringSubmatch(admin.ClientList(t.Context()).Val())
		return after != nil && after[1] != before[1] && respAs(t, c.Edges[0], "acme", "TH.DEBIT", "acme:budget", 1) == nil
	})
}

func TestEveryGuessAtASecretIsAudited(t *testing.T) {
	t.Parallel()
	edge := startTenants(t).Edges[0]
	const gate, own = "GET /v1/gate?key=acme:k&limit=9&period_ms=1000", "Tallyhouse-Authorization: Bearer acme:" + tenantSecret
	httpAs(t, edge, "", gate, own, "Authorization: Bearer a-visitors-token")
	httpAs(t, edge, "", gate, own, "Authorization: Bearer root:a-guess")
	httpAs(t, edge, "", "GET /healthz", "Authorization: Bearer globex:a-guess")
	httpAs(t, edge, "", "GET /metrics", "Authorization: Bearer globex:a-guess")
	httpAs(t, edge, "", "GET /v1/get?key=k", "Authorization: Bearer globex:a-guess")
	conn, err := grpc.NewClient(edge.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	grpc_health_v1.NewHealthClient(conn).Check(metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer acme:a-guess"), nil)
	wantAudited(t, edge,
		`event=login_failed user=root via=http FROM detail="wrong secret"`,
		`event=login_failed user=acme via=grpc FROM detail="wrong secret"`)
	if log := edge.LogTail(1 << 20); strings.Count(log, "event=login_failed") != 5 {
		t.Errorf("five guesses left:\n%s", log)
	}
}
