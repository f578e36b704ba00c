// Lone-requests measures what the RESP server costs when thousands of
// connections each send one command at a time, as gateways do. The load comes
// from a second process, and the backend answers in batches every millisecond,
// as a replica does. Journal entry 17 has the results.
//
//	go run ./experiments/lone-requests [-plain-reads]
//
// writer-goroutine.patch gives each connection a lasting writer instead.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

var (
	connections = flag.Int("connections", 15000, "open connections")
	rate        = flag.Int("rate", 40000, "requests a second, in all")
	duration    = flag.Duration("duration", 5*time.Second, "how long to measure")
	// This is the simpler design, which lost: skipping its empty read saved 7 to 12% of processor time. Turn it on only to
	// repeat that comparison (journal/17).
	plainReads = flag.Bool("plain-reads", false, "read with net.Conn.Read")
	target     = flag.String("target", "", "be the load, against this address")
)

func main() {
	if flag.Parse(); *target != "" {
		sendLoad()
		return
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	if *plainReads {
		listener = opaqueListener{listener}
	}
	backend := &batcher{}
	go backend.answerForever()
	server := resp.NewServer(resp.Config{Backend: backend})
	go server.Serve(listener)

	load := exec.Command(os.Args[0], append(os.Args[1:], "-target", listener.Addr().String())...)
	load.Stderr = os.Stderr
	connected := bufio.NewReader(must(load.StdoutPipe()))
	must(0, load.Start())
	defer load.Process.Kill()
	must(connected.ReadString('\n'))
	time.Sleep(time.Second)

	commands, cpu := server.Stats().Commands, cpuTime()
	time.Sleep(*duration)
	commands, cpu = server.Stats().Commands-commands, cpuTime()-cpu
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	fmt.Printf("%.0f requests/s, %.1f µs CPU each, %d bytes of heap and stack a connection\n",
		float64(commands)/duration.Seconds(), float64(cpu.Microseconds())/float64(commands),
		(memory.HeapAlloc+memory.StackInuse)/uint64(*connections))
}

// sendLoad visits the connections in turn, and reads each one's last reply
// just before it sends the next request.
func sendLoad() {
	conns := make([]net.Conn, *connections)
	for i := range conns {
		conns[i] = must(net.Dial("tcp", *target))
	}
	fmt.Println("connected")
	reply := make([]byte, 64)
	for sent, start := 0, time.Now(); ; sent++ {
		time.Sleep(time.Until(start.Add(time.Duration(sent) * time.Second / time.Duration(*rate))))
		conn := conns[sent%len(conns)]
		if sent >= len(conns) {
			must(conn.Read(reply))
		}
		must(fmt.Fprintf(conn, "*3\r\n$8\r\nTH.DEBIT\r\n$16\r\ntenant:%09d\r\n$1\r\n1\r\n", sent))
	}
}

type batcher struct {
	mu  sync.Mutex
	due []request
}

type request struct {
	deliver func(submit.Pack)
	tag     uint64
}

type port struct {
	*batcher
	deliver func(submit.Pack)
}

func (b *batcher) OrdersWrites() bool                           { return false }
func (b *batcher) Open(deliver func(submit.Pack)) submit.Source { return port{b, deliver} }
func (port) Overloaded(time.Duration) bool                      { return false }
func (port) Close()                                             {}

func (p port) Submit(commands submit.Pack, _ submit.Terms) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for tag, _, rest, ok := commands.Next(); ok; tag, _, rest, ok = rest.Next() {
		p.due = append(p.due, request{p.deliver, tag})
	}
}

func (b *batcher) answerForever() {
	reply := command.AppendInts(nil, 1, 99)
	var batch []request
	var pack submit.Pack
	for range time.Tick(time.Millisecond) {
		b.mu.Lock()
		batch, b.due = b.due, batch[:0]
		b.mu.Unlock()
		for _, r := range batch {
			pack = pack[:0].Append(r.tag, reply)
			r.deliver(pack)
		}
	}
}

// opaqueListener hides that its connections are TCP.
type opaqueListener struct{ net.Listener }

func (l opaqueListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return struct{ net.Conn }{conn}, err
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
