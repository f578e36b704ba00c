package poll

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The client's last bytes and its half-close arrive just after a read has found nothing.
func TestAnEndThatComesDuringARead(t *testing.T) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(pair[0])
	defer unix.Close(pair[1])
	task, buffer := newTask(nil, pair[0]), make([]byte, 16)
	task.mayNotWait, task.overdueAt = true, 1<<62
	task.tryRead(func(p []byte) (int, error) {
		n, err := task.receive(p)
		unix.Write(pair[1], []byte("last"))
		unix.Shutdown(pair[1], unix.SHUT_WR)
		task.notice(unix.EPOLLIN|unix.EPOLLRDHUP, now())
		return n, err
	}, buffer)
	if n, err := task.read(buffer); n != 4 || err != nil {
		t.Fatalf("read %d bytes: %v", n, err)
	}
	if _, err := task.read(buffer); err != io.EOF {
		t.Errorf("after the last bytes: %v", err)
	}
}

// The kernel joins all three to one buffer, dates that by the last, and reads only up to the urgent one.
func TestAnUrgentByteHidesNoInputAndVouchesForNoDate(t *testing.T) {
	onBoth(t, func(t *testing.T, l *Loop) {
		// As on every port for clients. Go's own read waits for ever if a signal is pending just at the urgent byte.
		conn, client := connectThrough(t, l, Watch(must(net.Listen("tcp", "127.0.0.1:0"))))
		stamped := make(chan bool, 1)
		conn.Go(func() {
			buffer := make([]byte, 16)
			conn.Write([]byte("?"))
			conn.Read(buffer[:1])
			conn.Aside(func() { // the rest piles up meanwhile
				client.Write([]byte("a"))
				must(client.SyscallConn()).Control(func(fd uintptr) { unix.Send(int(fd), []byte("!"), unix.MSG_OOB) })
				client.Write([]byte("b"))
				time.Sleep(50 * time.Millisecond)
			})
			n, _ := conn.Read(buffer)
			stamped <- conn.IsStamped()
			conn.Write(buffer[:n])
			n, _ = conn.Read(buffer)
			conn.Write(buffer[:n])
		})
		got := make([]byte, 2)
		must(client.Read(got[:1]))
		must(client.Write(got[:1]))
		if _, err := io.ReadFull(client, got); err != nil || string(got) != "ab" {
			t.Errorf("got %q, %v", got, err)
		}
		if <-stamped {
			t.Error("the date of what came before it is trusted")
		}
	})
}
