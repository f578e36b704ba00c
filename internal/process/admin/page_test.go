package admin

import (
	"context"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

func TestPageInChromium(t *testing.T) {
	longtest.Need(t, "chromium", "apt-get install chromium")
	first := newVoter(0, "<img src=x>")
	first.status.Coordinator, first.status.CheckpointActive = true, true
	first.status.Keys, first.status.MaxUnsavedLogBytes = 20_000_000, 1<<30
	first.status.ClockOffsetSeconds, first.status.Format = 3600, 5
	behind := &fakeReplica{status: replica.Status{ID: 3, CatchUp: &localcopy.CatchUp{Stage: "snapshot", Done: 1, Total: 4, SecondsLeft: 30}}}

	users := testUsers(t)
	first.status.TenantRoom = []replica.TenantRoom{{Name: "acme", UsedBytes: 3 << 20, ShareBytes: 4 << 20, Refusals: 7}}
	meter := usage.NewMeter(users.Tenants) // Four replicas report it.
	meter.Sheet().Of([]byte("acme:")).CountVerdict(false)
	meter.Sheet().Of([]byte("acme:")).CountRefusedKey([]byte("acme:<b>"))
	oneEdge := func() []native.Caller {
		return []native.Caller{{User: "edge", Program: frame.Program{Version: "v1.0", Edge: "edge0:7379"}}}
	}
	var addrs []string
	for _, r := range []Replica{first, newVoter(1), newVoter(2), behind} {
		addrs = append(addrs, listen(t, Config{Replica: r, Users: users, Usage: meter, Version: "v1.1", Callers: oneEdge}))
	}
	edge := listen(t, Config{ReplicasHTTP: append(addrs, "127.0.0.1:1"), Users: users})
	awaitSamples(t, addrs[3], 3)

	page := render(t, "http://root:root@"+edge+"/")
	for what, pattern := range map[string]string{
		"health":          `<b>degraded</b><span>3 of 5 replicas voting`,
		"keys":            `id="keys">20,000,000<`,
		"fast share":      `id="fast">90%<`,
		"p99":             `id="p99">0.997 ms<`,
		"answered":        `id="in-time">99.5%<`,
		"coordinator":     `Replica 0</a><span class="state">coordinator<`,
		"catch-up":        `snapshot</span><span>25%, 30 s left<`,
		"note":            `<small class="note">its clock is 1h0m0s behind the cluster.s time<`,
		"waits":           `<span>wait for a core</span><span>`,
		"version":         `<small>version v1.1<`,
		"other versions":  `edges at version v1.0: edge0:7379 \(user edge\) · format 5 is in force<`,
		"dead replica":    `Replica 4</a><span class="state">down<`,
		"checkpoint mark": `id="latency-chart"[^>]*><rect class="band"`,
		"rate line":       `<path class="line blue" d="M[0-9.]+,[0-9.]+L`,
		"the log's bound": `<line class="limit".*>1 GiB</text>`,
		"tenant":          `<th>acme</th><td><b>0</b><small>0</small></td><td><b>0</b><small>4</small>`,
		"room":            `3 MiB of 4 MiB</span><span>no room 7 times`,
		"missing counts":  `only 4 of 5 replicas`,
		"refused key":     `<code>acme:&lt;b&gt;</code></span><span>4<`,
		"escaped hot key": `<code>&lt;img src=x&gt;</code>`,
	} {
		if !regexp.MustCompile(pattern).Match(page) {
			t.Errorf("the page lacks the %s: %s", what, pattern)
		}
	}
	if t.Failed() {
		t.Logf("%.3000s", page)
	}
}

func awaitSamples(t *testing.T, addr string, n int) {
	for client := (status.Client{Authorization: "Bearer root:root"}); ; time.Sleep(100 * time.Millisecond) {
		view, err := client.View(t.Context(), addr, n)
		if err != nil {
			t.Fatal(err)
		}
		if len(view.Replicas[len(view.Replicas)-1].Report.Samples) == n {
			return
		}
	}
}

// render returns the page's document once its scripts have run, in a browser
// that can resolve no name.
func render(t *testing.T, url string) []byte {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	page, err := exec.CommandContext(ctx, "chromium", "--headless", "--no-sandbox", "--disable-gpu",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--virtual-time-budget=2500", "--dump-dom", url).Output()
	if err != nil {
		t.Fatalf("chromium: %v", err)
	}
	return page
}
