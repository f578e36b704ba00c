package examples

import (
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

const runInstall = "run examples/install.sh"

func TestExamples(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Replicas: 3, Edges: 1, Rules: "envoy/rules"})
	for name, test := range map[string]func(*testing.T, *local.Process){
		"envoy":              testEnvoy,
		"envoy late usage":   testEnvoyLateUsage,
		"nginx":              testNginx,
		"nginx forward-auth": testForwardAuth,
		"redis-py":           testPython,
		"node-redis":         testNodeRedis,
		"ioredis":            testIORedis,
		"go":                 testMiddleware,
		"metering":           testMetering,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, cluster.Edges[0])
		})
	}
}

// expectFiveAnHour checks the token bucket that several examples implement.
func expectFiveAnHour(e example, header, format string) {
	for left := 4; left >= 0; left-- {
		e.get("X-Api-Key: ann").expect(e.t, 200, "").expectHeader(e.t, header, fmt.Sprintf(format, left))
	}
	e.get("X-Api-Key: ann").expect(e.t, 429, "").expectSeconds(e.t, "Retry-After", time.Hour/5)
	e.get("X-Api-Key: bob").expect(e.t, 200, "")
}

func startNginx(t *testing.T, config string, oldNew ...string) example {
	nginx, e := longtest.Need(t, "/usr/sbin/nginx", "apt-get install nginx"), newExample(t)
	config = copyFile(t, config, append(oldNew, "127.0.0.1:8000", e.addr)...)
	e.run(nil, nginx, "-e", "stderr", "-p", filepath.Dir(config), "-c", config)
	return e
}

func testNginx(t *testing.T, edge *local.Process) {
	longtest.Need(t, "/usr/lib/nginx/modules/ngx_http_lua_module.so", "apt-get install libnginx-mod-http-lua")
	longtest.Need(t, "/usr/share/lua/5.1/nginx/redis.lua", "apt-get install lua-nginx-redis")
	expectFiveAnHour(startNginx(t, "nginx/nginx.conf", "7379", port(edge.Addr)), "RateLimit-Remaining", "%d")
}

func testForwardAuth(t *testing.T, edge *local.Process) {
	behind, reached := service(t)
	e := startNginx(t, "nginx/forward-auth.conf", "127.0.0.1:8379", edge.HTTP, "127.0.0.1:8001", behind)
	expectFiveAnHour(e, "RateLimit", `"default";r=%d;t=`)
	if reached.Load() != 6 {
		t.Errorf("%d requests reached the service, want Ann's five and Bob's one", reached.Load())
	}
}

func testPython(t *testing.T, edge *local.Process) {
	e := newExample(t)
	e.run(e.env(edge), longtest.Need(t, "../.tools/python/bin/python", runInstall), "python/service.py")
	topUp(t, edge, "tokens:ann", 110)

	// Each reserves 103 tokens and uses 9. The second would fit, but might not have.
	const call = `{"account": "ann", "prompt": "say it twice", "max_tokens": 100}`
	e.post(call).expect(t, 200, `"cost": 9, "balance": 101`)
	e.post(call).expect(t, 402, `"balance": 101`)

	// A negative limit would reserve too little.
	e.post(`{"account": "ann", "prompt": "say it twice", "max_tokens": -3}`).expect(t, 400, "negative")

	// A call that fails gives back what it reserved.
	e.post(`{"account": "ann", "prompt": "", "max_tokens": 100}`).expect(t, 400, "empty")
	send("http://"+edge.HTTP+"/v1/get?key=tokens:ann", "").expect(t, 200, `"value":101`)
}

func startNode(t *testing.T, edge *local.Process, script string) example {
	e := newExample(t)
	e.runNode(e.env(edge), "node", script)
	return e
}

func testNodeRedis(t *testing.T, edge *local.Process) {
	expectFiveAnHour(startNode(t, edge, "node/node-redis.mjs"), "RateLimit-Remaining", "%d")
}

func testIORedis(t *testing.T, edge *local.Process) {
	e := startNode(t, edge, "node/ioredis.mjs")
	// Requests that the budget refuses do not use up the rate limit...
	for range 6 {
		e.get("X-Api-Key: cy").expect(t, 402, "balance 0\n")
	}
	topUp(t, edge, "node:credit:cy", 100)
	for balance := 90; balance >= 50; balance -= 10 {
		e.get("X-Api-Key: cy").expect(t, 200, fmt.Sprintln("balance", balance))
	}
	// ...nor the other way round.
	e.get("X-Api-Key: cy").expect(t, 429, "balance 50\n")
}

func startGo(t *testing.T, edge *local.Process, name string) example {
	program := filepath.Join(t.TempDir(), name)
	_, err := os.Stat(name + "/main.go") // so that go test does not reuse a result from before an edit
	must(t, err)
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-o", program, "./"+name).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	e := newExample(t)
	e.run(nil, program, "-tallyhouse", edge.Addr, "-listen", e.addr)
	return e
}

func testMiddleware(t *testing.T, edge *local.Process) {
	expectFiveAnHour(startGo(t, edge, "middleware"), "RateLimit-Remaining", "%d")
}

func testMetering(t *testing.T, edge *local.Process) {
	e := startGo(t, edge, "metering")
	ask := func(words int) response {
		return send(fmt.Sprint("http://", e.addr, "/?org=initech&team=lab&user=ann&words=", words), "say it again")
	}
	expectBalance := func(key string, n int) {
		t.Helper()
		send("http://"+edge.HTTP+"/v1/get?key="+url.QueryEscape(key), "").expect(t, 200, fmt.Sprintf(`"value":%d}`, n))
	}
	const org, team, user = "{initech}:prepaid", "{initech}:team:lab", "{initech}:user:ann"
	send("http://"+edge.HTTP+"/v1/plan", `{"name": "pro", "allowance": 300, "period_ms": 3150000000000}`).expect(t, 200, "")
	topUp(t, edge, "{initech}:promo", 100)
	topUp(t, edge, org, 10000)
	topUp(t, edge, user, 10000)
	ask(5).expect(t, 402, "") // the team has nothing, so nobody is charged
	expectBalance(org, 10000)

	// At 2 a token, a prompt of 3 and an answer of 250 cost 506. That takes two raises.
	topUp(t, edge, team, 1000)
	ask(250).expect(t, 200, "word250 \n[done]")
	expectBalance("{initech}:promo", 0)
	expectBalance(org, 9894)
	expectBalance(team, 494)

	// The team can pay for 200 more words, but not for 300.
	ask(250).expect(t, 200, "word200 \n[Payment Required]")
	expectBalance(user, 9088)
	expectBalance(team, 88)
	send("http://"+e.addr+"/invoices?org=initech", "").expect(t, 200, "so far: 912 used, 300 in the plan, 612 from credit\n")
}
