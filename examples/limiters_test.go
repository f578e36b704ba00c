package examples

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// The limiters' user may do nothing but with the keys that each library names by default.
const (
	limiterSecret = "a-secret-for-the-limiters"
	limiterUsers  = `users:
  - name: limiter
    role: spend
    prefixes: []
    owns: ["LIMITS:", ":1:rl:", "rlflx:", "rl:", "rate:", "limiter:", "request_rate_limiter.", "bucket4j:", "redisson:", "{redisson:", "nginx:", "namespace:{"]
    secret_file: secret
`
)

func limiterUsersFile(t *testing.T) string {
	folder := t.TempDir()
	must(t, os.WriteFile(filepath.Join(folder, "secret"), []byte(limiterSecret), 0o600))
	must(t, os.WriteFile(filepath.Join(folder, "users.yaml"), []byte(limiterUsers), 0o600))
	return filepath.Join(folder, "users.yaml")
}

// library is one configuration that a program in limiters/ serves, and what it can do
// besides limiting.
type library struct {
	name          string
	peeks, resets bool
}

// limiterPrograms start a program of limiters/, with the given variables.
var limiterPrograms = []struct {
	name      string
	start     func(e example, env []string)
	libraries []library
}{
	{"rust", func(e example, env []string) {
		e.run(env, longtest.Need(e.t, "../.tools/limiters-rust/bin/limiters", "make tools"))
	}, []library{{"limitador", true, true}, {"limitador-reserving", true, true}}},
	{"python", startPython, []library{
		{"limits-fixed", true, true}, {"limits-sliding", true, true}, {"limits-moving", true, true},
		{"flask-limiter", false, false}, {"django-ratelimit", true, false},
	}},
	{"python with django-redis", func(e example, env []string) {
		startPython(e, append(env, "DJANGO_CACHE=django_redis.cache.RedisCache"))
	}, []library{{"django-redis", true, false}}},
	{"node", func(e example, env []string) {
		e.runNode(env, "limiters-node", "limiters/node/limiters.mjs")
	}, []library{{"flexible-ioredis", true, true}, {"flexible-node-redis", true, true}, {"express-rate-limit", true, true}}},
	{"go", func(e example, env []string) {
		e.runGo(env, "limiters-go", "limiters/go")
	}, []library{{"ulule", true, true}, {"redis_rate", true, true}}},
	{"java", func(e example, env []string) {
		jars := longtest.Need(e.t, "../.tools/limiters-java", "install a JDK and Maven, and make tools")
		e.run(env, longtest.Need(e.t, "java", "install a JDK"), "-XX:TieredStopAtLevel=1", "-cp", jars+"/*", "limiters/java/Limiters.java")
	}, []library{{"bucket4j-lettuce", true, true}, {"bucket4j-jedis", true, true}, {"redisson", true, true}, {"spring-cloud-gateway", false, false}}},
	{"nginx", func(e example, env []string) {
		longtest.Need(e.t, "/usr/share/lua/5.1/nginx/redis.lua", "apt-get install libnginx-mod-http-lua lua-nginx-redis")
		config := copyFile(e.t, "limiters/nginx/nginx.conf", "127.0.0.1:8000", e.addr)
		e.run(env, longtest.Need(e.t, "nginx", "apt-get install nginx"), "-p", filepath.Dir(config), "-c", config)
	}, []library{{"nginx-clock-window", true, true}, {"nginx-first-request", true, true}}},
}

func startPython(e example, env []string) {
	e.run(env, longtest.Need(e.t, "../.tools/limiters-python/bin/python", "make tools"), "limiters/python/limiters.py")
}

// TestLimiters expects the same of each library on Tallyhouse as on Redis.
func TestLimiters(t *testing.T) {
	longtest.Mark(t)
	t.Run("Tallyhouse", func(t *testing.T) {
		users := []string{"--users", limiterUsersFile(t)}
		t.Run("edge", func(t *testing.T) {
			runLimiters(t, localtest.Start(t, local.Config{Replicas: 3, Edges: 1, EdgeFlags: users}).Edges[0].Addr)
		})
		t.Run("replicas", func(t *testing.T) {
			runLimiters(t, spread(t, localtest.Start(t, local.Config{Replicas: 3, ServeFlags: users}).Addrs()))
		})
	})
	t.Run("Redis", func(t *testing.T) {
		runLimiters(t, localtest.Redis(t, "--user", "limiter", "on", ">"+limiterSecret, "~*", "&*", "+@all"))
	})
}

func runLimiters(t *testing.T, store string) {
	for _, program := range limiterPrograms {
		t.Run(program.name, func(t *testing.T) {
			t.Parallel()
			e := newExample(t)
			program.start(e, []string{"PORT=" + port(e.addr), "REDIS_URL=redis://limiter:" + limiterSecret + "@" + store})
			var wg sync.WaitGroup
			for _, l := range program.libraries {
				wg.Go(func() {
					if got, want := l.story(e.addr), l.expected(); !slices.Equal(got, want) {
						t.Errorf("%s:\n got %q\nwant %q", l.name, got, want)
					}
				})
			}
			wg.Wait()
		})
	}
}

func (l library) expected() []string {
	return slices.Concat(
		[]string{"yes", "yes"}, only(l.peeks, "3", "3"),
		[]string{"yes", "yes", "yes", "no", "no", "no"}, only(l.peeks, "0"),
		only(l.resets, "yes"), only(l.resets && l.peeks, "4"),
		[]string{"5 of a crowd", "no", "yes"})
}

func only(condition bool, results ...string) []string {
	if !condition {
		return nil
	}
	return results
}

// story is what a library says, under a limit of five.
func (l library) story(addr string) (said []string) {
	const (
		long, short = 30 * 24 * 3600, 1 // seconds: no test sees the end of the first
		crowd       = 64
	)
	ask := func(action, key string, seconds int) string {
		switch r := send(fmt.Sprintf("http://%s/%s/%s/%[2]s-%[4]s/%d", addr, l.name, action, key, seconds), ""); {
		case r.status == http.StatusTooManyRequests:
			return "no"
		case r.status != http.StatusOK:
			return fmt.Sprint(r.status, " ", r.body)
		case action == "take":
			return "yes"
		default:
			return strings.TrimSpace(r.body)
		}
	}
	repeat := func(able bool, times int, action string) {
		for i := 0; able && i < times; i++ {
			said = append(said, ask(action, "ann", long))
		}
	}
	repeat(true, 2, "take")
	repeat(l.peeks, 2, "peek")
	repeat(true, 6, "take")
	repeat(l.peeks, 1, "peek")
	if l.resets {
		ask("reset", "ann", long)
		repeat(true, 1, "take")
		repeat(l.peeks, 1, "peek")
	}

	var oddity atomic.Value // an answer in a crowd that was neither yes nor no
	// admitted sends requests all at once, so that no machine is too slow to meet a limit.
	admitted := func(key string, seconds int) (yes, no int64) {
		var yeses, noes atomic.Int64
		var wg sync.WaitGroup
		for range crowd {
			wg.Go(func() {
				switch answer := ask("take", key, seconds); answer {
				case "yes":
					yeses.Add(1)
				case "no":
					noes.Add(1)
				default:
					oddity.Store(answer)
				}
			})
		}
		wg.Wait()
		return yeses.Load(), noes.Load()
	}
	if yes, no := admitted("crowd", long); yes+no == crowd {
		said = append(said, fmt.Sprint(yes, " of a crowd"))
	} else {
		said = append(said, fmt.Sprint(oddity.Load()))
	}

	// A window that follows the clock admits every request that outlasts it, in Redis too. So the crowd comes as one begins.
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
	if _, no := admitted("brief", short); no > 0 {
		said = append(said, "no")
	}
	answer := "no"
	for began := time.Now(); answer == "no" && time.Since(began) < localtest.Timeout; answer = ask("take", "brief", short) {
		time.Sleep(100 * time.Millisecond)
	}
	return append(said, answer)
}
