package packages

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
)

// These tables run against Python's plain client, its async one, and Node's.

func TestEveryClient(t *testing.T) {
	drivers, _ := newDrivers(t)
	playAll(t, drivers, slices.Concat(storiesOfTries, storiesOfEnds, storiesOfHolds, storiesOfInput))
	playAll(t, drivers[1:], storiesOfMiddleware)
}

func TestTenThousandCallsInOneProcess(t *testing.T) {
	drivers, _ := newDrivers(t)
	playAll(t, drivers, []story{{name: "none lapses, and close charges all", play: func(g *gateway) {
		const calls, lease = 10_000, 15 * time.Second
		g.url = "redis://" + g.edge
		g.set("allowance", strconv.Itoa(calls), "lease", fmt.Sprint(lease.Milliseconds()))
		g.start(object{"lease": lease.Seconds()})
		g.ok("begin", g.acme, 1, calls)
		for began := time.Now(); time.Since(began) < 2*lease+time.Second; time.Sleep(100 * time.Millisecond) {
			if open := g.number("calls"); open != calls {
				g.Fatalf("%d calls are open", open)
			}
		}
		g.ok("close", 60)
		if paid := g.number("used", "cost"); paid != calls {
			g.Fatalf("%d was charged when close returned", paid)
		}
		g.wantBooks(calls)
	}}})
	playAll(t, drivers[2:], []story{{name: "a burst that takes longer than the timeout to send is granted", play: func(g *gateway) {
		g.url = "redis://" + g.edge
		g.start(object{"timeout": 0.1})
		knownbug.Expect(g, "K203", "^Unavailable", func() error {
			if got := g.do("burst", g.acme, 30_000); got != "ok" {
				return errors.New(got)
			}
			return nil
		})
	}}})
}

// beyondKeep outlasts the shortest receipt.
const beyondKeep = 32 * time.Second

func loseReply(t try, send func(try) string) string {
	send(t)
	return hangUp
}

// answer gives an error in the store's place to the tries that have some words.
func answer(err string, words ...string) rule {
	return func(t try, send func(try) string) string {
		if t.has(words...) {
			return "-" + err + "\r\n"
		}
		return send(t)
	}
}

// withoutWindows answers as a cluster does until format 11 is activated.
func withoutWindows(then rule) rule {
	return func(t try, send func(try) string) string {
		if t.has("WITHIN") {
			return "-ERR WITHIN needs format 11: upgrade every replica and edge, and activate it\r\n"
		}
		return then(t, send)
	}
}

// shifted makes the store's time seem later by some milliseconds.
func shifted(ms int) rule {
	add := func(number string, ms int) string {
		n, _ := strconv.Atoi(strings.TrimSpace(number))
		return strconv.Itoa(n + ms)
	}
	return func(t try, send func(try) string) string {
		if n := len(t); t.has("WITHIN") && t.canRun() {
			t = append(slices.Clone(t[:n-2]), add(t[n-2], -ms), add(t[n-1], -ms))
		}
		const phrase = ": the time is "
		reply := send(t)
		if head, now, isMiss := strings.Cut(reply, phrase); isMiss {
			return head + phrase + add(now, ms) + "\r\n"
		}
		return reply
	}
}

var storiesOfTries = []story{
	{name: "a try that is held beyond its receipt is not charged again", waits: true, play: func(g *gateway) {
		g.set("keep", "30000")
		g.start(object{"keep": 30})
		charge := g.once("TH.CHARGE", down, pass)
		g.ok("charge", g.acme, 100)
		g.ok("begin", g.acme, 20)
		end := g.once("TH.END", down, pass)
		g.ok("end")
		g.wantBooks(120)
		time.Sleep(beyondKeep)
		g.ask(receive(g, charge))
		g.ask(receive(g, end))
		g.wantBooks(120)
	}},
	{name: "an admitted repeat of the caller's id is not charged again", waits: true, play: func(g *gateway) {
		g.set("keep", "30000")
		g.start(object{"keep": 30, "timeout": 2, "on_outage": "admit"})
		g.ask(try{"TH.CHARGE", g.acme, "ID", "order-17", "cost", "100"})
		g.follow(answer("CLUSTERDOWN no majority", g.acme))
		g.ok("charge", g.acme, 100, "order-17")
		time.Sleep(beyondKeep)
		g.follow(pass)
		g.wantBooks(100, "100 may have run")
	}},
	{name: "nor is a late repeat of it", waits: true, play: func(g *gateway) {
		g.set("keep", "30000")
		g.start(object{"keep": 30, "timeout": 2, "on_outage": "admit"})
		g.ask(try{"TH.CHARGE", g.acme, "ID", "order-17", "cost", "100"})
		g.follow(answer("CLUSTERDOWN no majority", g.acme))
		time.Sleep(beyondKeep - 5*time.Second)
		g.ok("charge", g.acme, 100, "order-17")
		time.Sleep(5 * time.Second)
		g.follow(pass)
		g.ok("close", 60)
		knownbug.Expect(g, "K74", "^200 was charged$", func() error {
			if paid := g.number("used", "cost"); paid != 100 {
				return fmt.Errorf("%d was charged", paid)
			}
			return nil
		})
	}},
	{name: "a charge that is on its way as an outage begins is charged after it", waits: true, play: func(g *gateway) {
		g.start(object{"keep": 30, "timeout": 2, "on_outage": "admit"})
		g.once("TH.CHARGE", down, down)
		g.ok("charge", g.acme, 100)
		time.Sleep(4 * time.Second)
		g.follow(pass)
		g.wantBooks(100)
	}},
	{name: "an earlier try undoes no later change", waits: true, play: func(g *gateway) {
		g.start(nil)
		for method, command := range map[string]string{"account": "TH.ACCOUNT", "tier": "TH.TIER"} {
			held := g.once(command, down, pass)
			g.ok(method, g.acme, object{"allowance": 900_000})
			g.ok(method, g.acme, object{"allowance": 5000})
			g.ask(receive(g, held))
			if now := g.ask(try{command, "GET", g.acme}); slices.Contains(now, "900000") {
				g.Fatal(now)
			}
		}
	}},
	{name: "a charge that is refused is never charged", waits: true, play: func(g *gateway) {
		g.start(nil)
		held := g.once("TH.CHARGE", down, pass)
		g.want("Refused", "charge", g.acme, 2000)
		g.set("allowance", "5000")
		g.ask(receive(g, held))
		g.wantBooks(0)
	}},
	{name: "a charge that may have run can be repeated with the error's id", waits: true, play: func(g *gateway) {
		g.start(object{"timeout": 6})
		g.once("TH.CHARGE", loseReply, down)
		id := g.want("Unavailable, may have run as (.+)", "charge", g.acme, 100)[1]
		g.follow(pass)
		g.until("the repeat is granted", func() bool { return g.do("charge", g.acme, 100, id) == "ok" })
		g.wantBooks(100)
	}},
	{name: "a busy event loop fails no charge", waits: true, play: func(g *gateway) {
		g.start(object{"timeout": 10})
		isBusy := make(chan struct{})
		sent := g.once("TH.CHARGE", func(t try, send func(try) string) string {
			<-isBusy
			return send(t)
		}, pass)
		g.ok("start", "charge", g.acme, 100)
		receive(g, sent)
		g.want("busy", "busy", 11)
		close(isBusy)
		g.hear()
		g.ok("join")
		g.wantBooks(100)
	}},
	{name: "a command keeps its timeout", waits: true, play: func(g *gateway) {
		g.start(object{"timeout": 12})
		began := time.Now()
		g.follow(func(try, func(try) string) string {
			if time.Since(began) > 11*time.Second {
				<-g.Context().Done()
			}
			return hangUp
		})
		g.want("Unavailable.*", "charge", g.acme, 1)
		if took := time.Since(began); took > 16*time.Second { // a whole last try would end after 17 s
			g.Fatalf("it took %v", took)
		}
	}},
	{name: "a store whose time is not ours fails nothing", play: func(g *gateway) {
		g.start(nil)
		for _, ms := range []int{3_600_000, -3_600_000, 0} {
			g.follow(shifted(ms))
			g.ok("charge", g.acme, 100)
			g.ok("begin", g.acme, 1)
			g.follow(shifted(2 * ms))
			g.ok("end")
			g.until("the call has ended", func() bool { return g.number("calls") == 0 })
		}
		g.wantBooks(303)
	}},
	{name: "without windows all works, and the errors are true", play: func(g *gateway) {
		g.follow(withoutWindows(pass))
		g.start(nil)
		loseNextReply := func(command string) {
			var isLost atomic.Bool
			g.follow(withoutWindows(func(t try, send func(try) string) string {
				if t.has(command) && isLost.CompareAndSwap(false, true) {
					return loseReply(t, send)
				}
				return send(t)
			}))
		}
		loseNextReply("TH.CHARGE")
		g.ok("charge", g.acme, 100)
		loseNextReply("TH.BEGIN")
		g.ok("begin", g.acme, 20)
		loseNextReply("TH.END")
		g.ok("end")
		g.wantBooks(120)
		loseNextReply("TH.ACCOUNT")
		g.want("Unavailable, may have run", "account", g.acme, object{"overdraft": 1})
		loseNextReply("TH.CHARGE")
		g.want("Unavailable, may have run as .+", "charge", g.acme, 2000)
		g.want("Refused", "charge", g.acme, 2000)
		loseNextReply("TH.BEGIN")
		g.want("Refused", "begin", g.acme, 2000)
	}},
}

var storiesOfEnds = []story{
	{name: "an end that finds no room holds up no other", play: func(g *gateway) {
		g.start(object{"on_outage": "admit"})
		g.ok("begin", g.acme, 10, 10)
		g.follow(answer("CLUSTERDOWN no majority", g.acme))
		g.ok("charge", g.acme, 1)
		g.ok("end")
		g.follow(answer("OOM no room", "TH.END", "cost", "1"))
		g.wantBooks(100)
		g.follow(pass)
		g.wantBooks(101)
	}},
	{name: "a group that is down holds up no other", play: func(g *gateway) {
		g.start(object{"on_outage": "admit"})
		g.ok("begin", g.acme, 100)
		g.follow(answer("CLUSTERDOWN no majority", "elsewhere"))
		for range 20 {
			g.ok("charge", "elsewhere", 1)
		}
		g.once(g.acme, answer("TRYAGAIN later"), answer("CLUSTERDOWN no majority", "elsewhere"))
		g.ok("end")
		g.wantBooks(100)
	}},
	{name: "close waits for the ends that are on their way", play: func(g *gateway) {
		g.start(nil)
		g.ok("begin", g.acme, 1, 300)
		g.ok("start", "end")
		g.ok("close", 60)
		if paid := g.number("used", "cost"); paid != 300 {
			g.Fatalf("%d was charged when close returned", paid)
		}
		g.wantBooks(300)
	}},
	{name: "close releases a call that is granted meanwhile, and lets the process end", play: func(g *gateway) {
		g.start(nil)
		isClosing := make(chan struct{})
		sent := g.once("TH.BEGIN", func(t try, send func(try) string) string {
			reply := send(t)
			<-isClosing
			return reply
		}, pass)
		g.ok("start", "begin", g.acme, 100)
		receive(g, sent)
		g.ok("start", "close", 60)
		g.until("the client is closing", func() bool { return g.do("charge", "nobody", 1) == "TallyhouseError" })
		close(isClosing)
		g.want("TallyhouseError, ok", "join")
		g.stdin.Close()
		g.wantExit("exit status 0")
		g.wantBooks(0)
	}},
	{name: "SIGTERM waits for open calls and waiting ends", play: func(g *gateway) {
		g.start(nil)
		g.ok("begin", g.acme, 100)
		g.follow(answer("TRYAGAIN later", "TH.END"))
		g.ok("end")
		g.ok("begin", g.acme, 20)
		must(g, g.process.Process.Signal(syscall.SIGTERM))
		g.follow(pass)
		g.wantExit("signal: terminated")
		g.wantBooks(120)
	}},
	{name: "an exit in an outage reports what waits", waits: true, play: func(g *gateway) {
		g.start(nil)
		g.ok("begin", g.acme, 100)
		g.follow(answer("CLUSTERDOWN no majority", g.acme))
		g.ok("end")
		g.ok("begin", g.acme+"/ann", 20)
		g.follow(answer("CLUSTERDOWN no majority", "TH.END"))
		g.tell("exit")
		g.wantExit("exit status 0")
		if len(g.losses()) != 2 || !strings.HasPrefix(g.losses()[0], "100") || !strings.HasPrefix(g.losses()[1], "20") {
			g.Fail()
		}
	}},
	{name: "what is reported after the end is charged once", play: func(g *gateway) {
		g.start(nil)
		g.ok("begin", g.acme, 100)
		g.ok("end")
		for _, cost := range []int{130, 130, 170, 60} {
			g.ok("used", cost)
		}
		g.ok("close", 60)
		g.wantBooks(170)
		if !strings.Contains(g.logged(), "after it had been charged") {
			g.Fatal("nobody was told that the customer has paid too much")
		}
	}},
	{name: "admitting is logged", play: func(g *gateway) {
		g.start(object{"on_outage": "admit"})
		g.follow(answer("CLUSTERDOWN no majority", g.acme))
		g.ok("charge", g.acme, 1)
		g.ok("begin", g.acme, 1)
		g.follow(pass)
		g.ok("charge", g.acme, 1)
		if strings.Count(g.logged(), "are admitted unchecked") != 1 || !strings.Contains(g.logged(), "answers again; 2 requests") {
			g.Fail()
		}
	}},
}

var storiesOfHolds = []story{
	{name: "a renewal that fails is soon tried again", waits: true, play: func(g *gateway) {
		g.set("lease", "15000")
		g.start(object{"lease": 15})
		g.ok("begin", g.acme, 100)
		before := g.count("TH.BEGIN")
		g.follow(answer("TRYAGAIN later", "TH.BEGIN"))
		g.until("seven renewals have failed", func() bool { return g.count("TH.BEGIN") >= before+7 })
		if g.number("calls") != 1 {
			g.Fatal("the hold has lapsed")
		}
	}},
	{name: "a renewal after a lapse counts no request", waits: true, play: func(g *gateway) {
		g.set("lease", "1000")
		g.start(object{"lease": 1})
		g.ok("begin", g.acme, 100)
		g.follow(answer("CLUSTERDOWN no majority", g.acme))
		g.wantBooks(0)
		g.follow(pass)
		g.until("it is held again", func() bool { return g.number("held") == 100 })
		if n := g.number("used", "requests"); n != 1 {
			g.Fatalf("%d requests were counted", n)
		}
	}},
	{name: "a call that falls silent gives up its hold, and is still charged", waits: true, play: func(g *gateway) {
		g.set("lease", "1000")
		g.start(object{"lease": 1, "idle": 3})
		g.ok("begin", g.acme, 100)
		time.Sleep(3 * time.Second)
		g.wantBooks(0)
		g.until("it is held again", func() bool { return g.do("used", 70) == "ok" && g.number("held") == 100 })
		g.ok("end")
		g.wantBooks(70)
	}},
}

var storiesOfInput = []story{
	{name: "what is too long is neither sent nor admitted", play: func(g *gateway) {
		g.start(object{"on_outage": "admit"})
		long := strings.Repeat("x", 300_000)
		g.want("Rejected ERR", "begin", g.acme+"/"+long, 1)
		g.want("Rejected ERR", "charge", g.acme, 1, long)
		g.want("Rejected ERR", "account", long, object{})
		if sent := g.count(long) + g.count(g.acme+"/"+long); sent > 0 {
			g.Fatalf("%d were sent", sent)
		}
		g.ok("charge", g.acme+"/b/c/"+strings.Repeat("é", 32), 1, strings.Repeat("é", 64))
		g.follow(answer("CLUSTERDOWN no majority"))
		for _, path := range []string{strings.Repeat("é", 33), "a/b/c/d/e", "a//b", ""} {
			g.want("Rejected ERR", "charge", path, 1)
		}
	}},
	{name: "lone surrogates name no other level", play: func(g *gateway) {
		g.start(nil)
		fmt.Fprintf(g.stdin, `["charge", "%s/caf\udcc3\udca9", 100]`+"\n", g.acme)
		if got := g.hear(); got != "ValueError" && got != "TypeError" {
			g.Fatal(got)
		}
		g.wantBooks(0)
	}},
	{name: "an edge can have an IPv6 address", play: func(g *gateway) {
		listener, err := net.Listen("tcp", "[::1]:0")
		if err != nil {
			g.Skip(err)
		}
		g.proxy = newProxy(g.T, listener, g.edge)
		g.start(nil)
		g.ok("charge", g.acme, 100)
		g.wantBooks(100)
	}},
}

// serve starts an application whose estimate is 400, and returns a function that sends it a request.
func (g *gateway) serve() func(method, path string) *http.Response {
	g.set("allowance", "100000")
	g.start(nil)
	address := g.want("127.+", "serve", g.acme)[0]
	transport := &http.Transport{DisableKeepAlives: true}
	return func(method, path string) *http.Response {
		request, err := http.NewRequestWithContext(g.Context(), method, "http://"+address+path, nil)
		must(g, err)
		response, err := transport.RoundTrip(request)
		must(g, err)
		return response
	}
}

func readAll(response *http.Response) {
	io.Copy(io.Discard, response.Body) // a stream may fail
	response.Body.Close()
}

var storiesOfMiddleware = []story{
	{name: "with nothing reported, only what is served is charged", play: func(g *gateway) {
		request := g.serve()
		total := 0
		for _, row := range []struct {
			method, path string
			cost         int
		}{
			{"GET", "/307", 0}, {"GET", "/404", 0}, {"OPTIONS", "/methods", 0}, {"GET", "/fails", 0}, {"GET", "/fails-upstream", 0},
			{"GET", "/silent", 400}, {"OPTIONS", "/silent", 400}, {"GET", "/204", 400}, {"GET", "/304", 400},
		} {
			g.Log(row)
			readAll(request(row.method, row.path))
			total += row.cost
			g.wantBooks(total)
		}
		readAll(request("GET", "/fails-later"))
		g.ok("close", 60)
		g.wantBooks(total + 400)
	}},
	{name: "a caller who hangs up before the first byte pays the estimate", play: func(g *gateway) {
		g.start(nil)
		address := g.want("127.+", "serve", g.acme)[0]
		for _, linger := range []int{-1, 0} { // a close, and a reset
			conn, err := net.Dial("tcp", address)
			must(g, err)
			io.WriteString(conn, "GET /waits HTTP/1.1\r\nHost: test\r\n\r\n")
			_, err = http.ReadResponse(bufio.NewReader(conn), nil)
			must(g, errors.Join(err, conn.(*net.TCPConn).SetLinger(linger), conn.Close()))
		}
		time.Sleep(time.Second) // for a wrong waiver to show
		g.ok("close", 60)
		g.wantBooks(800)
	}},
	{name: "a report after a hang-up is charged", play: func(g *gateway) {
		response := g.serve()("GET", "/endless")
		response.Body.Read(make([]byte, 1))
		response.Body.Close()
		g.wantBooks(30)
	}},
	{name: "a lower report just after the response is what is charged", play: func(g *gateway) {
		readAll(g.serve()("GET", "/corrects"))
		g.wantBooks(300)
	}},
	{name: "closing charges nothing for a request that has had no byte", play: func(g *gateway) {
		response := g.serve()("GET", "/waits")
		defer response.Body.Close()
		g.ok("close", 60)
		g.wantBooks(0)
	}},
	{name: "a call has ended when its caller has the last byte", play: func(g *gateway) {
		request := g.serve()
		g.once("TH.END", func(t try, send func(try) string) string {
			time.Sleep(10 * time.Second)
			return send(t)
		}, pass)
		readAll(request("GET", "/reports"))
		knownbug.Expect(g, "K75", "^the call is open$", func() error {
			if g.number("calls") != 0 {
				return errors.New("the call is open")
			}
			return nil
		})
	}},
}
