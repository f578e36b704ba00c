package workload

import (
	"fmt"
	"os"
	"strconv"
	"testing"
)

// BenchmarkCalls is the generator's own work for a command on accounts, with no socket.
func BenchmarkCalls(b *testing.B) {
	data, _ := os.ReadFile("../../../workloads/accounts.json")
	spec, err := ParseSpec(data)
	if err != nil {
		b.Fatal(err)
	}
	w, err := newWorker(&run{Config: Config{Spec: spec}}, 1)
	if err != nil {
		b.Fatal(err)
	}
	g := &gateway{}
	g.conn = w.newConn(g)
	granted, ended := []byte("*5\r\n:1\r\n$0\r\n\r\n:0\r\n:0\r\n:9999999912345\r\n"), []byte(":1\r\n")
	for b.Loop() {
		w.time += 3333
		g.conn.out = g.conn.out[:0]
		w.issue(g, w.time)
		reply := granted
		if g.conn.flights.at(0).Op == Close {
			reply = ended
		}
		_, _ = w.reply.scan(reply)
		w.answered(g.conn, reply)
	}
	if w.traffic.Wrong > 0 {
		b.Fatal(w.traffic.Wrongs)
	}
}

func TestNumbersAreBulkStrings(t *testing.T) {
	for power := int64(1); power <= 1e18; power *= 10 {
		for _, n := range []int64{power - 1, power, power + 7, -power} {
			digits := strconv.FormatInt(n, 10)
			if got, want := string(appendNumber([]byte("x"), n)), fmt.Sprintf("x$%d\r\n%s\r\n", len(digits), digits); got != want {
				t.Errorf("%d is %q", n, got)
			}
		}
	}
}
