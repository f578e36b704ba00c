package poll

import (
	"io"
	"testing"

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
	task, buffer := newTask(nil, new(Conn), pair[0]), make([]byte, 16)
	task.mayNotWait, task.overdueAt = true, 1<<62
	task.tryRead(func(p []byte) (int, error) {
		n, err := task.receive(p)
		unix.Write(pair[1], []byte("last"))
		unix.Shutdown(pair[1], unix.SHUT_WR)
		task.notice(unix.EPOLLIN | unix.EPOLLRDHUP)
		return n, err
	}, buffer)
	if n, err := task.read(buffer); n != 4 || err != nil {
		t.Fatalf("read %d bytes: %v", n, err)
	}
	if _, err := task.read(buffer); err != io.EOF {
		t.Errorf("after the last bytes: %v", err)
	}
}
