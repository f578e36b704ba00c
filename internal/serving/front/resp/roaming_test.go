package resp

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
)

const roamingSecret = "a-secret-for-scripts-that-roam"

// wherever runs a test at a real replica, and through an edge. Its connections never give up.
func wherever(t *testing.T, test func(t *testing.T, login func(user string) *wire)) {
	users := filepath.Join(t.TempDir(), "users.yaml")
	must(0, os.WriteFile(filepath.Join(filepath.Dir(users), "s"), []byte(roamingSecret), 0o600))
	must(0, os.WriteFile(users, []byte(`users:
- {name: root, role: admin, secret_file: s}
- {name: acme, role: spend, prefixes: ["acme:"], owns: ["own:"], secret_file: s}
- {name: reader, role: read, prefixes: ["acme:"], secret_file: s}
tenants: [{name: acme, prefixes: ["own:small:"], share: 150B}]`), 0o600))
	flags := []string{"--users", users}
	secret := []string{"--user=root", "--secret-file", filepath.Join(filepath.Dir(users), "s")}
	for _, way := range []string{"replica", "edge"} {
		t.Run(way, func(t *testing.T) {
			cluster := localtest.Start(t, local.Config{Replicas: 3, Edges: 1, ServeFlags: flags, EdgeFlags: append(secret, flags...)})
			addr := map[string]string{"replica": cluster.Replicas[0].Addr, "edge": cluster.Edges[0].Addr}[way]
			test(t, func(user string) *wire {
				w := dial(t, addr)
				w.SetDeadline(time.Now().Add(localtest.Timeout))
				w.play("AUTH " + user + " " + roamingSecret + " → OK\nTH.DEADLINE 60000 → OK")
				return w
			})
		})
	}
}

// playMixedPipelines expects of each pipeline what its commands give one after the other.
func playMixedPipelines(w *wire, rounds int) {
	rng, counts := rand.New(rand.NewPCG(1, 2)), map[string]int{}
	for range rounds {
		var lines []string
		for range 1 + rng.IntN(30) {
			key := fmt.Sprint("k", rng.IntN(3))
			forms := []string{
				"INCR $ → #", "EVAL RELAY 0 INCR $ → #", "EVAL RELAY 1 elsewhere INCR $ → #", `EVAL "return redis.call('INCR', KEYS[1])" 1 $ → #`,
				"MULTI → OK\nEXISTS none → QUEUED\nEVAL RELAY 0 INCR $ → QUEUED\nEXEC → [0 #]",
				"TH.ADD $ 1 → OK\nEVAL_RO RELAY 0 GET $ → \"#\"", "EVAL RELAY 0 TH.ADD $ 1 → OK\nGET $ → \"#\"",
				"EVAL RELAY 0 TH.ONCE $:# 60000 INCR $ → #\nTH.ONCE $:# 60000 INCR $ → #",
			}
			form := forms[rng.IntN(len(forms))]
			for range 1 + rng.IntN(3)*rng.IntN(3) {
				counts[key]++
				lines = append(lines, strings.NewReplacer("$", key, "#", strconv.Itoa(counts[key])).Replace(form))
			}
		}
		w.play(strings.Join(lines, "\n"))
	}
}

func TestAPipelineKeepsItsOrderOnUndeclaredKeys(t *testing.T) {
	for database, ordersWrites := range []bool{false, true} {
		_, addr := start(t, Config{Backend: submittest.New(submittest.Options{MaxDelay: 300 * time.Microsecond, OrdersWrites: ordersWrites})})
		w := dial(t, addr)
		w.play(fmt.Sprint("SELECT ", database, " → OK"))
		playMixedPipelines(w, 8)
	}
}

func TestUndeclaredKeysOnACluster(t *testing.T) {
	wherever(t, func(t *testing.T, login func(string) *wire) {
		playMixedPipelines(login("root"), 6)
		login("root").play(`
			EVAL "redis.call('SET', KEYS[1] .. ':b', #KEYS) return KEYS" 1 a → ["a"]
			GET a:b                                   → "1"
			SELECT 3                                  → OK
			EVAL RELAY 0 SET a:b 3                    → OK
			SELECT 0                                  → OK
			EVAL RELAY 0 GET a:b                      → "1"
			EVAL RELAY 0 GET "\xff\x00db\x03a:b"      → -ERR in database 0 …
			EVAL_RO RELAY 0 DEL a:b                   → -ERR Write commands are not allowed …
			WATCH a                                   → OK
			MULTI                                     → OK
			INCR a:b                                  → QUEUED
			EVAL RELAY 0 MGET a:b x y                 → QUEUED
			EXEC                                      → [2 ["2" nil nil]]
			SELECT 3                                  → OK
			GET a:b                                   → "3"
			SET acme:budget 10                        → OK`)
		login("acme").play(`
			SELECT 3                                  → OK
			EVAL RELAY 0 TH.DEBIT acme:budget 4       → [1 6]
			EVAL RELAY 0 INCR acme:budget             → -NOPERM …
			EVAL "redis.call('INCR', KEYS[1]) return redis.pcall('GET', 'a:b')" 1 own:n → -NOPERM …'a:b'…
			EVAL RELAY 0 MGET own:n a:b               → -NOPERM …'a:b'…
			EVAL "if not redis.call('GET', 'acme:budget') then return redis.call('GET', 'a:b') end return 7" 0 → 7
			EVAL "for i = 1, 50 do redis.call('SET', 'own:small:' .. i, 1) end" 0 → -OOM …
			MGET own:n acme:budget own:small:1        → [nil "6" nil]`)
		login("reader").play(`
			SELECT 3                                  → OK
			EVAL RELAY 0 GET acme:budget              → "6"
			EVAL RELAY 0 TH.DEBIT acme:budget 1       → -NOPERM …`)

		// Learning ends, and a script that it ends for has written nothing.
		login("root").play(`
			EVAL "redis.call('INCR', KEYS[1]) local t = redis.call('TIME') redis.call('INCR', t[1] .. t[2])" 1 n → -ERR … after 16 more runs…
			EVAL "redis.call('INCR', KEYS[1]) for i = 1, 257 do redis.call('INCR', 'many' .. i) end" 1 n → -ERR … at most 256 keys…
			EVAL "for i = 1, 256 do redis.call('INCR', 'many' .. i) end" 0 → nil
			EVAL "return redis.call('INCR', 'day' .. math.floor(redis.call('TIME')[1] / 86400))" 0 → 1
			MGET n many1 many256                      → [nil "1" "1"]`)

		// Each of several clients names a key by a counter that the others keep changing.
		var wg sync.WaitGroup
		taken := make([]int, 4)
		for i := range taken {
			w := login("root")
			wg.Go(func() {
				for range 10 {
					w.send(`EVAL "return redis.call('INCR', 'ticket' .. redis.call('INCR', KEYS[1]))" 1 tickets`)
					if reply := w.reply(); reply == "1" {
						taken[i]++
					} else if !strings.Contains(reply, "after 16 more runs") {
						t.Errorf("a ticket was %s", reply)
					}
				}
			})
		}
		wg.Wait()
		login("root").play(fmt.Sprintf(`GET tickets → "%d"`, taken[0]+taken[1]+taken[2]+taken[3]))
	})
}

func TestOnlyScriptsThatRoamWaitForOtherKeys(t *testing.T) {
	for source, waits := range map[string]bool{"return redis.call('GET', KEYS[1])": false, "return redis.call('GET', ARGV[1])": true} {
		s, addr := start(t, Config{Backend: submittest.New(submittest.Options{})})
		dial(t, addr).play(fmt.Sprintf("EVAL %q 1 a a → nil\nEVAL %[1]q 1 b b → nil", source))
		if held := s.count.held.Load(); held > 0 != waits {
			t.Errorf("%d calls of %s were held back", held, source)
		}
	}
}

func TestADeepPipelineLearnsManyKeysInARoundTrip(t *testing.T) {
	const calls = 400
	store := submittest.New(submittest.Options{MaxDelay: time.Millisecond})
	backend := &countingBackend{Backend: store}
	_, addr := start(t, Config{Backend: backend, Browser: store})
	var lines []string
	for i := range calls {
		lines = append(lines, fmt.Sprintf("EVAL RELAY 0 INCR k%d → 1", i))
	}
	if dial(t, addr).play(strings.Join(lines, "\n")); backend.commands.Load() > calls/2 {
		t.Errorf("%d calls went as %d commands", calls, backend.commands.Load())
	}
}

// Many callers share one connection in ioredis, so its commands change sorts all the time.
func TestCommandsBetweenScriptsThatRoamTakeNoRoundTripsOfTheirOwn(t *testing.T) {
	const rounds = 200
	for name, form := range map[string]string{
		"a command":                    "INCR a → #",
		"adds that go as one":          "TH.ADD a 2 → OK\nTH.ADD a -1 → OK\nGET a → \"#\"",
		"a script that keeps its keys": `EVAL "return redis.call('INCR', KEYS[1])" 1 a → #`,
		"a transaction":                "MULTI → OK\nINCR a → QUEUED\nMGET a none → QUEUED\nEXEC → [# [\"#\" nil]]",
		"a transaction that learns":    "MULTI → OK\nINCR a → QUEUED\nEVAL RELAY 0 INCRBY new# # → QUEUED\nEXEC → [# #]",
	} {
		t.Run(name, func(t *testing.T) {
			store := submittest.New(submittest.Options{MaxDelay: time.Millisecond})
			backend := &countingBackend{Backend: store}
			_, addr := start(t, Config{Backend: backend, Browser: store})
			var lines []string
			for i := 1; i <= rounds; i++ {
				lines = append(lines, strings.ReplaceAll(form+"\nEVAL RELAY 1 a GET a → \"#\"", "#", strconv.Itoa(i)))
			}
			if dial(t, addr).play("TH.DEADLINE 60000 → OK\n" + strings.Join(lines, "\n")); backend.commands.Load() > rounds/2 {
				t.Errorf("%d rounds went as %d commands", rounds, backend.commands.Load())
			}
		})
	}
}

func TestATransactionAmongScriptsThatRoamFailsAlone(t *testing.T) {
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{MaxDelay: time.Millisecond})})
	dial(t, addr).play(`
		WATCH a                    → OK
		EVAL RELAY 1 a INCR a      → 1
		EVAL RELAY 1 a INCR a      → 2
		MULTI                      → OK
		INCR a                     → QUEUED
		EXEC                       → nil
		INCR a                     → 3`)
	dial(t, addr).play(`
		EVAL RELAY 1 a INCR a      → 4
		INCR a                     → 5
		MULTI                      → OK
		INCR a                     → QUEUED
		EVAL "while true do end" 0 → QUEUED
		EXEC                       → -ERR script stopped…
		EVAL RELAY 1 a INCR a      → 6`)
}

// A command that is too far behind to be taken along must wait for the script.
func TestAScriptThatRoamsKeepsItsOrderWithDistantCommands(t *testing.T) {
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{MaxDelay: 20 * time.Millisecond})})
	others := strings.Repeat("PING → PONG\n", mostTakenAlong)
	dial(t, addr).play("EVAL RELAY 0 INCR a → 1\n" + others + "INCR a → 2\nEVAL RELAY 0 INCR a → 3\n" + others + "INCR a → 4")
}

type countingBackend struct {
	submit.Backend
	commands atomic.Int64
}

func (b *countingBackend) Open(deliver func(submit.Pack)) submit.Source {
	return b.Backend.Open(func(replies submit.Pack) {
		for _, _, rest, ok := replies.Next(); ok; _, _, rest, ok = rest.Next() {
			b.commands.Add(1)
		}
		deliver(replies)
	})
}
