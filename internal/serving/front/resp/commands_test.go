package resp

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// stoppedClock is on a whole minute.
func stoppedClock() time.Time { return time.Unix(1_800_000_000, 0) }

var scripts = map[string]string{
	"strings": `
		SET s 1.5 PX 5000                → OK
		GET s                            → "1.5"
		INCR s                           → -ERR value is not an integer or out of range
		TH.ADD s 1                       → -WRONGTYPE…
		INCRBYFLOAT s 0.5                → "2"
		TH.DEBIT s 1                     → [1 1]
		PTTL s                           → 5000
		SET s LONG KEEPTTL GET           → "1"
		GET s                            → "LONG"
		MGET s none s                    → ["LONG" nil "LONG"]
		TYPE s                           → string
		PEXPIRE s 7000                   → 1
		SET s 5 KEEPTTL GET              → "LONG"
		PTTL s                           → 7000
		MSET s LONG t 1                  → OK
		TH.ONCE id 1000 GETDEL s         → -ERR TH.ONCE cannot wrap…
		GETDEL s                         → "LONG"
		SET s 2                          → OK
		RENAME s t                       → OK
		MGET s t                         → [nil "2"]`,
	"inspection": `
		TH.INSPECT k                     → ["kind" "none" "ttl_ms" -2 "periods" []]
		TH.ADD k 10                      → OK
		TH.RESERVE k h 4 500             → [1 6]
		TH.INSPECT k                     → ["kind" "counter" "ttl_ms" -1 "balance" 6 "held" 4 "holds" [["amount" 4 "ttl_ms" 500 "count" 1]] "more_holds" 0 "periods" []]
		TH.TAKE b 1 5 1000               → [1 4 0 200]
		TH.INSPECT b 5 1000              → ["kind" "bucket" "ttl_ms" 200 "remaining" 4]
		SET s LONG PX 900                → OK
		TH.INSPECT s                     → ["kind" "string" "ttl_ms" 900 "bytes" 80]
		ZADD z 1 a                       → 1
		TH.INSPECT z 5 1000              → ["kind" "zset" "ttl_ms" -1 "bytes" …]
		TH.INSPECT b 5                   → -ERR …
		TH.INSPECT b 0 0                 → -ERR the limit must be at least 1
		TH.INSPECT b 5 0                 → -ERR the period must be…
		TH.ONCE id 1000 TH.INSPECT k     → -ERR 'th.inspect' is not allowed inside 'th.once'
		EVAL RELAY 1 k TH.INSPECT k      → -ERR This Redis command is not allowed from script
		MULTI                            → OK
		TH.INSPECT k                     → QUEUED
		EXEC                             → -EXECABORT…'th.inspect' is not allowed inside 'multi'`,
	"collections": `
		HSET h b 1 a 2                   → 2
		HGETALL h                        → ["b" "1" "a" "2"]
		GET h                            → -WRONGTYPE…
		MGET h                           → [nil]
		EXPIRE h 9                       → 1
		HINCRBY h a 1                    → 3
		TTL h                            → 9
		PERSIST h                        → 1
		TTL h                            → -1
		TYPE h                           → hash
		EXPIRE h -1                      → 1
		EXISTS h                         → 0
		TH.TAKE t 1 5 1000               → [1 4 0 200]
		LPUSH t x                        → -WRONGTYPE…
		MULTI                            → OK
		ZADD z 1.5 m                     → QUEUED
		TH.ONCE id 1000 INCR n           → QUEUED
		TH.RESERVE n h 1 1000            → QUEUED
		EXPIRE z 9                       → QUEUED
		INCR z                           → QUEUED
		EXEC                             → [1 1 [1 0] 1 -WRONGTYPE…]
		TH.ONCE id 1000 INCR n           → 1
		TH.SETTLE n h 0                  → [1 1]
		ZRANGE z 0 -1 WITHSCORES         → ["m" "1.5"]
		HELLO 3                          → {…}
		ZRANGE z 0 -1 WITHSCORES         → [["m" ,1.5]]
		HSET h a b                       → 1
		HGETALL h                        → {"a" "b"}`,
	"scripts": `
		EVALSHA e0e1f9fabfc9d4800c877a703b823ac0578ff8db 0 → -NOSCRIPT…
		SCRIPT LOAD "return 1"           → "e0e1f9fabfc9d4800c877a703b823ac0578ff8db"
		EVALSHA E0E1F9FABFC9D4800C877A703B823AC0578FF8DB 0 → 1
		SCRIPT FLUSH                     → OK
		SCRIPT EXISTS e0e1f9fabfc9d4800c877a703b823ac0578ff8db x → [0 0]
		SCRIPT LOAD "return ("           → -ERR Error compiling script…
		EVAL x 1                         → -ERR Number of keys can't be greater than number of args
		EVAL x -1                        → -ERR Number of keys can't be negative
		EVAL "return redis.call('TIME')" 0 → ["1800000000" "0"]
		EVAL "return {err='TRYAGAIN not really'}" 0 → -TRYAGAIN: not really
		EVAL RELAY 1 b TH.ADD b 10       → OK
		EVAL RELAY 1 b TH.RESERVE b h 4 1000 → [1 6]
		EVAL RELAY 1 b TH.RESERVE b h 4 1000 → [1 6]
		EVAL RELAY 1 b SET b 20          → OK
		EVAL RELAY 1 b TH.SETTLE b h 1   → [1 23]
		EVAL RELAY 2 b id TH.ONCE id 1000 DECR b → 22
		TH.ONCE id 1000 DECR b           → 22
		EVAL RELAY 2 b t TH.ALL DEBIT b 2 TAKE t 1 5 1000 → [1 [1 20] [1 4 0 200]]
		EVAL_RO RELAY 1 b DECR b         → -ERR Write commands are not allowed from read-only scripts…
		EVAL_RO RELAY 1 b GET b          → "20"
		EVAL "redis.call('DECR', KEYS[1]) for i = 1, 300 do redis.pcall('GET', i) end" 1 b → -ERR a command may use at most 256 keys that are not among its KEYS…
		EVAL "redis.call('DECR', KEYS[1]) while true do end" 1 b → -ERR…
		EVAL "redis.call('DECR', KEYS[1]) redis.pcall('SET', KEYS[1], ('x'):rep(50000))" 1 b → -ERR a value may take at most…
		EVAL "while true do redis.pcall('DECR', KEYS[1]) end" 1 b → -ERR…
		EVAL "for i = 1, 99 do redis.call('TH.RESERVE', KEYS[1], i, 0, 1000) end" 1 b → -ERR a script may use at most 16 holds…
		EVAL "redis.call('DECR', KEYS[1]) error('kept')" 1 b → -ERR …kept…
		GET b                            → "19"`,
	"databases": `
		SET k 0                          → OK
		SELECT 1                         → OK
		INCRBY k 5                       → 5
		EVAL "return {KEYS[1], redis.call('INCR', KEYS[1]), redis.call('STRLEN', KEYS[1])}" 1 k → ["k" 6 1]
		RENAME k other                   → OK
		SCAN 0 COUNT 100                 → ["0" ["other"]]
		SELECT 0                         → OK
		MGET k other                     → ["0" nil]
		SCAN 0 COUNT 100                 → ["0" ["k"]]
		FLUSHDB NOW                      → -ERR syntax error
		FLUSHDB                          → OK
		DBSIZE                           → 1
		FLUSHALL ASYNC                   → OK
		DBSIZE                           → 0`,
	"quota": `
		TH.ADD b 100                     → OK
		th.debit b 30                    → [1 70]
		TH.DEBIT b 71                    → [0 70]
		TH.RESERVE b h 50 1000           → [1 20]
		TH.SETTLE b h 10                 → [1 60]
		TH.SETTLE b h 10                 → [0 60]
		TH.TAKE t 4 10 1000              → [1 6 0 400]
		TH.TAKE u 2 10 1000 burst 3      → [1 1 0 200]
		TH.WINDOW w 3 5 60000            → [1 2 0 60000]
		TH.WINDOW w 3 5 60000            → [0 2 60000 60000]
		TH.ALL DEBIT b 1 TAKE u 1 10 1000 BURST 3 window w 1 5 60000 RESERVE b i 9 1000 → [1 [1 50] [1 0 0 300] [1 1 0 60000] [1 50]]
		TH.ALL DEBIT b 1 DEBIT none 1    → [0 [1 50] [0 0]]
		TH.ONCE id 1000 TH.ALL DEBIT b 5 → [1 [1 45]]
		TH.ONCE id 1000 th.all debit b 5 → [1 [1 45]]
		TH.ONCE id 1000 INCR b           → -ERR …another command
		CL.THROTTLE user123 15 30 60     → [0 16 15 -1 2]
		CL.THROTTLE user123 15 30 60 16  → [1 16 15 2 2]
		GET t                            → -WRONGTYPE Operation against a key holding the wrong kind of value`,
	"counters": `
		GET a           → nil
		SET a 5         → OK
		SET a 6 NX      → nil
		SET b 6 XX      → nil
		SET a 7 xx get  → "5"
		SETNX a 1       → 0
		INCR a          → 8
		INCRBY a 10     → 18
		DECR a          → 17
		DECRBY a -3     → 20
		MSET b 1 c 2    → OK
		MGET a none c   → ["20" nil "2"]
		MGET a          → ["20"]
		EXISTS a a none → 2
		EXISTS a        → 1
		TYPE a          → string
		DBSIZE          → 3
		SCAN 0 MATCH [^ab] COUNT 100 → ["0" ["c"]]
		GETDEL a        → "20"
		DEL a b         → 1
		UNLINK c        → 1
		SET m 9223372036854775807 → OK
		INCR m          → -ERR increment or decrement would overflow
		TH.ADD m 1      → OK
		GET m           → "9223372036854775808"`,
	"expiry": `
		SET a 1 EX 10                → OK
		SET a 2 KEEPTTL              → OK
		PTTL a                       → 10000
		SET a 1 PX 2000              → OK
		TTL a                        → 2
		SET a 1 EXAT 1800000003      → OK
		TTL a                        → 3
		SET a 1 PXAT 1800000004000   → OK
		TTL a                        → 4
		SETEX a 5 50                 → OK
		TTL a                        → 5
		PSETEX a 6000 60             → OK
		TTL a                        → 6
		GET a                        → "60"
		EXPIRE a 7 NX                → 0
		EXPIRE a 7 LT                → 0
		EXPIRE a 7 XX GT             → 1
		TTL a                        → 7
		PEXPIRE a 8000               → 1
		TTL a                        → 8
		EXPIREAT a 1800000009        → 1
		TTL a                        → 9
		PEXPIREAT a 1800000010000    → 1
		TTL a                        → 10
		PERSIST a                    → 1
		TTL a                        → -1
		EXPIRE a -1                  → 1
		TTL a                        → -2`,
	"transactions": `
		EXEC        → -ERR EXEC without MULTI
		DISCARD     → -ERR DISCARD without MULTI
		MULTI       → OK
		INCRBY a 2  → QUEUED
		MULTI       → -ERR MULTI calls can not be nested
		EXPIRE a 9  → QUEUED
		TH.TAKE a 1 1 1 → QUEUED
		MGET a b    → QUEUED
		EXEC        → [2 1 -WRONGTYPE … ["2" nil]]
		MULTI       → OK
		INCR a      → QUEUED
		DISCARD     → OK
		MULTI       → OK
		EXEC        → []
		MULTI       → OK
		INCR a      → QUEUED
		INCR        → -ERR wrong number of arguments for 'incr' command
		EXEC        → -EXECABORT Transaction discarded because of previous errors.
		MULTI       → OK
		INCR a      → QUEUED
		INFO        → -ERR Command not allowed inside a transaction
		EXEC        → -EXECABORT …
		GET a       → "2"`,
	"bad input": `
		PUBLISH x 0               → -ERR unknown command 'PUBLISH', with args beginning with: 'x' '0'…
		"a\r\n+OK"                → -ERR unknown command 'a  +OK'…
		GET                       → -ERR wrong number of arguments for 'get' command
		MSET a 1 b                → -ERR wrong number of arguments for 'mset' command
		INCRBY a x                → -ERR value is not an integer or out of range
		SET "" 1                  → -ERR a key must be 1 to 512 bytes long
		TH.ONCE id 1 SET a 1.5    → -ERR value is not an integer or out of range
		SET a 1 NX XX             → -ERR syntax error
		SET a 1 EX 1 PX 1         → -ERR syntax error
		SET a 1 EX 1 EXAT 1       → -ERR syntax error
		SET twice 1 EX 0 EX 90    → OK
		DEL twice                 → 1
		SET a 1 EX                → -ERR syntax error
		SET a 1 EX 0              → -ERR invalid expire time in 'set' command
		SETEX a -1 1              → -ERR invalid expire time in 'setex' command
		EXPIRE a 9223372036854776 → -ERR invalid expire time in 'expire' command
		EXPIRE a 1 SOON           → -ERR Unsupported option SOON
		EXPIRE a 1 NX XX          → -ERR NX and XX, GT or LT options at the same time are not compatible
		DECRBY a -9223372036854775808 → -ERR decrement would overflow
		TH.DEBIT a -1             → -ERR the amount must not be negative
		TH.TAKE a 1 1 0           → -ERR the period must be…
		TH.TAKE a 1 1 1 BURST 0   → -ERR the burst must be at least 1
		TH.TAKE a 1 1 1 2         → -ERR syntax error
		TH.RESERVE a h 1 0        → -ERR ttl_ms must be…
		TH.ALL TAKE a 1 1 1 SET b → -ERR check 2 must start with DEBIT, SPEND, TAKE, WINDOW, SLIDE or RESERVE, not 'SET'
		TH.ALL WINDOW a 1         → -ERR syntax error
		TH.ONCE id 1 PING         → -ERR 'ping' is not allowed inside 'th.once'
		TH.ONCE id 1 TH.ONCE b 1 INCR a → -ERR 'th.once' is not allowed inside 'th.once'
		TH.ONCE id 1 INCR a b     → -ERR wrong number of arguments for 'incr' command
		TH.ONCE id x INCR a       → -ERR value is not an integer or out of range
		CL.THROTTLE a 1 1         → -Cell error: Usage: cl.throttle key…
		CL.THROTTLE a 1 1 1 1 1   → -Cell error: Usage: cl.throttle key…
		CL.THROTTLE a 1 0 1       → -Cell error: …
		CL.THROTTLE a 1 1 0       → -Cell error: the period must be…seconds
		CL.THROTTLE a 1 1 x       → -Cell error: …integer
		SCAN x                    → -ERR invalid cursor
		SCAN 0 COUNT 0            → -ERR syntax error
		TH.NATIVE                 → -ERR TH.NATIVE is not served here…
		DBSIZE                    → 0`,
	"connecting": `
		PING                         → PONG
		PING "a b"                   → "a b"
		ECHO ""                      → ""
		SELECT 0                     → OK
		SELECT 16                    → -ERR DB index is out of range
		TIME                         → ["1800000000" "0"]
		AUTH anything                → OK
		HELLO 4                      → -NOPROTO…
		HELLO 3 SETNAME "a b"        → -ERR Client names cannot contain…
		CLIENT GETNAME               → nil
		CONFIG GET save              → ["save" ""]
		CONFIG SET save x            → -ERR unknown subcommand…
		GET none                     → nil
		HELLO 3 SETNAME gw           → {"server" "tallyhouse" "version" "7.2.0" "proto" 3 "id" 1 "mode" "standalone" "role" "master" "modules" []}
		MGET none                    → [null]
		CLIENT GETNAME               → "gw"
		CLIENT SETNAME other         → OK
		CLIENT INFO                  → "txt:id=1 addr=… name=other db=0 user=default resp=3…
		CLIENT ID                    → 1
		CLIENT SETINFO LIB-NAME x    → OK
		CLIENT MAINT_NOTIFICATIONS ON → -ERR unknown subcommand…
		CONFIG GET APPEND* databases → {"appendonly" "yes" "appendfsync" "always" "databases" "16"}
		COMMAND INFO mset none       → [["mset" -3 [write] 1 -1 2 [] [] [] []] null]
		COMMAND DOCS ping none       → {"ping" {"summary" "…" "group" "connection" "arguments" [{"flags" [optional] "name" "message" "type" "string"}]}}
		COMMAND LIST                 → ["th.add" …]
		INFO                         → "txt:# Server…loading:0…# Tallyhouse…role:voter…
		HELLO 2                      → ["server" … "proto" 2 …]
		INFO tallyhouse              → "# Tallyhouse…role:voter…
		GET none                     → nil
		QUIT                         → OK`,
}

// Each script goes as one pipeline to a backend that shuffles all it may, so
// this checks the order on each key as well as the meaning of each command.
func TestScripts(t *testing.T) {
	for name, script := range scripts {
		for _, ordersWrites := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/ordersWrites=%v", name, ordersWrites), func(t *testing.T) {
				backend := submittest.New(submittest.Options{MaxDelay: time.Millisecond, OrdersWrites: ordersWrites, Now: stoppedClock})
				_, addr := start(t, Config{Backend: backend, Info: func() []Field { return []Field{{"role", "voter"}} }})
				dial(t, addr).play(script)
			})
		}
	}
}

func TestOversizedCommandsAreRefusedAndTheConnectionLives(t *testing.T) {
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{})})
	w := dial(t, addr)
	w.send("MSET"+strings.Repeat(" k 1", command.MaxOps+1), "TH.ALL"+strings.Repeat(" TAKE k 1 1 1", command.MaxChecks+1), "INCR "+strings.Repeat("k", 513), "MULTI")
	w.expect("-ERR a command may hold at most…", "-ERR TH.ALL takes 1 to 64 checks", "-ERR a key must be…", "OK")
	w.send(slices.Repeat([]string{"INCR k"}, command.MaxOps+1)...)
	w.expect(slices.Repeat([]string{"QUEUED"}, command.MaxOps)...)
	w.expect("-ERR a transaction holds at most…")
	w.play("EXEC → -EXECABORT…\nDBSIZE → 0")
}

func TestAFailedBrowseAsksForARetry(t *testing.T) {
	_, addr := start(t, Config{})
	dial(t, addr).play("DBSIZE → -TRYAGAIN: cannot read the keys now: catching up\nPING → PONG")
}

func TestADeepPipelineMeansWhatItWouldOneAtATime(t *testing.T) {
	t.Parallel()
	templates := []string{"GET %d", "TH.ADD %d 3", "TH.ADD %d 1", "TH.DEBIT %d 2", "INCR %d", "MGET %d 1", "TH.ALL DEBIT 2 1 DEBIT %d 1", "ECHO %d"}
	random := rand.New(rand.NewPCG(1, 1))
	keys := rand.NewZipf(random, 1.1, 5, 500)
	lines := make([]string, 3000)
	for i := range lines {
		lines[i] = fmt.Sprintf(templates[random.IntN(len(templates))], keys.Uint64())
	}
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{})})
	serial := dial(t, addr)
	var want []string
	for _, line := range lines {
		serial.send(line)
		want = append(want, serial.reply())
	}
	for _, ordersWrites := range []bool{false, true} {
		_, addr := start(t, Config{Backend: submittest.New(submittest.Options{MaxDelay: 100 * time.Microsecond, OrdersWrites: ordersWrites})})
		w := dial(t, addr)
		w.send(lines...)
		w.expect(want...)
	}
}

// The connection sends scripts that wait for one key as one transaction, which has one time.
func TestAPipelinedSlidingLogAdmitsItsLimit(t *testing.T) {
	const request = `EVAL "local now = redis.call('TIME') if redis.call('ZCARD', KEYS[1]) >= 20 then return 0 end ` +
		`redis.call('ZADD', KEYS[1], now[1], now[1] .. '.' .. now[2]) return 1" 1 log → `
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{MaxDelay: 100 * time.Microsecond})})
	dial(t, addr).play(strings.Repeat(request+"1\n", 20) + strings.Repeat(request+"0\n", 20))
}

// FuzzConnection sends any bytes to a real state machine, which panics on an
// invalid command. Each whole frame must get one well-formed reply.
func FuzzConnection(f *testing.F) {
	for _, script := range slices.AppendSeq(slices.Collect(maps.Values(scripts)), maps.Values(accountScripts)) {
		var all []byte
		for line := range strings.Lines(script) {
			cmd, _, _ := strings.Cut(line, "→")
			all = fmt.Appendln(all, strings.TrimSpace(cmd))
			f.Add(fmt.Appendln(nil, strings.TrimSpace(cmd)))
		}
		f.Add(all)
	}
	f.Add([]byte(frame("TH.ADD", "k", "1") + frame("GET", "k")))
	f.Fuzz(func(t *testing.T, input []byte) {
		backend := submittest.New(submittest.Options{Now: stoppedClock})
		s := NewServer(Config{Backend: backend, Browser: backend})
		defer s.Close()
		var sent bytes.Buffer
		near, _ := net.Pipe()
		s.entrance.Enter(recorded{near, bytes.NewReader(input), &sent}, s.admit)
		s.speaking.Wait()

		near, _ = net.Pipe()
		w, replies := wrap(t, recorded{near, &sent, nil}), uint64(0)
		for _, err := w.in.Peek(1); err == nil; _, err = w.in.Peek(1) {
			w.reply()
			replies++
		}
		if stats := s.Stats(); replies != stats.Commands+stats.ProtocolErrors {
			t.Fatalf("%d replies; %+v", replies, stats)
		}
	})
}

// recorded is a connection that plays back fixed input.
type recorded struct {
	net.Conn
	in  io.Reader
	out io.Writer
}

func (r recorded) Read(b []byte) (int, error)  { return r.in.Read(b) }
func (r recorded) Write(b []byte) (int, error) { return r.out.Write(b) }
