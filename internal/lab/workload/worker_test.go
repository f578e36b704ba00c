package workload

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// lateWorker has sent a request on each of its connections a minute ago, and done nothing since. All have been answered.
func lateWorker(t *testing.T, connections int) *worker {
	t.Helper()
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	spec, err := ParseSpec([]byte(`{"connections": 1, "phases": [{"seconds": 3600, "rate": 100000}], "streams": [
		{"weight": 1, "keys": 10, "key_bytes": 20, "amount": [1, 9], "ops": {"get": 1}}]}`))
	check(err)
	r, err := newRun(Config{Spec: spec, Addresses: []string{"127.0.0.1:0"}, Echo: true})
	check(err)
	w, err := newWorker(r, 1)
	check(err)
	t.Cleanup(w.close)
	w.stopDialing()
	w.time = w.now() - int64(time.Minute)
	w.start, w.due, w.stopAt = w.time, w.time, w.time+int64(time.Hour)
	w.traffic.Start = w.start
	for i := range connections {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
		check(err)
		t.Cleanup(func() { unix.Close(pair[1]) })
		check(unix.SetNonblock(pair[0], true))
		w.addGateway(0, arrival{connected: true, fd: pair[0]})
		w.issue(w.gateways[i], w.time)
		w.flush()
		_, err = unix.Write(pair[1], []byte(":1\r\n"))
		check(err)
	}
	w.time = w.now()
	return w
}

func TestAWorkerThatIsBehindGoesOnReading(t *testing.T) {
	const connections = 100
	w := lateWorker(t, connections)
	w.readReplies(0)
	if most := (offersInATurn + connections*offersBetweenReads) * bunchRequests; w.inFlight > most {
		t.Errorf("it sent %d requests while it read %d sockets", w.inFlight, connections)
	}
}

func TestAReplyThatLiesUnreadIsNotTimedOut(t *testing.T) {
	w := lateWorker(t, 4)
	w.patrol()
	if len(w.traffic.Failures) > 0 || w.inFlight > 0 {
		t.Errorf("%d are unanswered, and these failed: %v", w.inFlight, w.traffic.Failures)
	}
}
