// Valkey measures the peak of workloads/calls.json's job on one Valkey or Redis, which must be running and empty:
// a hold over five limits in one Lua script, and its close in another. It ends by checking every budget.
//
//	valkey-server --port 6390 --save '' &                                  # no disk and no replica
//	valkey-server --port 6390 --save '' --appendonly yes --appendfsync always &   # or synced, as Tallyhouse is
//	go run ./experiments/valkey -addr 127.0.0.1:6390
package main

import (
	"bufio"
	_ "embed"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	addr   = flag.String("addr", "127.0.0.1:6390", "the server")
	users  = flag.Int("users", 2_000_000, "ten make a team, and a hundred an organisation")
	length = flag.Duration("for", 10*time.Second, "how long to send")

	//go:embed hold.lua
	holdScript string
	//go:embed close.lua
	closeScript string
)

const (
	connections, depth = 16, 256
	initial            = 10_000_000_000_000
	// openCalls on each connection are about three seconds' worth.
	openCalls = 6000
)

var budgets = []struct {
	name     string
	sharedBy int
}{{"user", 1}, {"team", 10}, {"org", 100}}

func key(kind string, number int) string {
	return fmt.Sprintf("api:%s:%0*d", kind, 39-len(kind), number)
}

type conn struct {
	*bufio.ReadWriter
}

func dial() conn {
	socket, err := net.Dial("tcp", *addr)
	if err != nil {
		log.Fatal(err)
	}
	return conn{bufio.NewReadWriter(bufio.NewReader(socket), bufio.NewWriterSize(socket, 1<<20))}
}

func (c conn) send(args ...string) {
	fmt.Fprintf(c, "*%d\r\n", len(args))
	for _, arg := range args {
		c.WriteString("$" + strconv.Itoa(len(arg)) + "\r\n" + arg + "\r\n")
	}
}

// reply returns a number, a status or a short string.
func (c conn) reply() string {
	c.Flush()
	line, err := c.ReadString('\n')
	if err != nil || line[0] == '-' {
		log.Fatal(line, err)
	} else if line[0] == '$' {
		line, _ = c.ReadString('\n')
	}
	return strings.Trim(line, ":+\r\n")
}

// eachBudget sends a command for every budget, a thousand at a time, and passes on the replies.
func (c conn) eachBudget(command func(key string) []string, take func(level int, reply string)) {
	for level, b := range budgets {
		for from, count := 0, *users/b.sharedBy; from < count; from += 1000 {
			for i := from; i < min(from+1000, count); i++ {
				c.send(command(key(b.name, i))...)
			}
			for range min(1000, count-from) {
				take(level, c.reply())
			}
		}
	}
}

type call struct {
	keys []string
	cost int
}

// drive holds and closes calls until some time, closes the rest, and returns what they have cost.
func drive(number int, hold, closer string, until time.Time, answered *atomic.Int64) (spent int64) {
	c, random := dial(), rand.New(rand.NewPCG(21, uint64(number)))
	zipf := rand.NewZipf(random, 1.1, 1, uint64(*users-1))
	var open []call
	for id := 0; time.Now().Before(until) || len(open) > 0; {
		sent := 0
		for going := time.Now().Before(until); sent < depth && (going || len(open) > 0); sent++ {
			if going && len(open) < openCalls {
				user, estimate := int(zipf.Uint64())*7919%*users, 100+random.IntN(3901)
				keys := []string{fmt.Sprint("call:", number, ":", id), "deadlines",
					key("user", user), key("team", user/10), key("org", user/100), key("tokens", user/100), key("requests", user)}
				open, id = append(open, call{keys, random.IntN(estimate + 1)}), id+1
				c.send(append(append([]string{"EVALSHA", hold, "7"}, keys...), strconv.Itoa(estimate))...)
				continue
			}
			c.send(append(append([]string{"EVALSHA", closer, "7"}, open[0].keys...), strconv.Itoa(open[0].cost))...)
			open, spent = open[1:], spent+int64(open[0].cost)
		}
		for range sent {
			if c.reply() != "1" {
				log.Fatal("a call was refused")
			}
		}
		if time.Now().Before(until) {
			answered.Add(int64(sent))
		}
	}
	return spent
}

func main() {
	flag.Parse()
	c := dial()
	c.eachBudget(func(key string) []string { return []string{"SET", key, strconv.Itoa(initial)} }, func(int, string) {})
	c.send("SCRIPT", "LOAD", holdScript)
	c.send("SCRIPT", "LOAD", closeScript)
	hold, closer := c.reply(), c.reply()

	var answered, spent atomic.Int64
	var drivers sync.WaitGroup
	until := time.Now().Add(*length)
	for number := range connections {
		drivers.Go(func() { spent.Add(drive(number, hold, closer, until, &answered)) })
	}
	drivers.Wait()

	charged := make([]int64, len(budgets))
	c.eachBudget(func(key string) []string { return []string{"GET", key} }, func(level int, reply string) {
		left, _ := strconv.ParseInt(reply, 10, 64)
		charged[level] += initial - left
	})
	for level, sum := range charged {
		if sum != spent.Load() {
			log.Fatalf("each %s was charged %d in all, and the calls cost %d", budgets[level].name, sum, spent.Load())
		}
	}
	fmt.Printf("%.0f commands a second, and the budgets are exact\n", float64(answered.Load())/length.Seconds())
}
