package limit

import (
	"encoding/binary"
	"math"
	"net"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// narrowest is so few connections that even a busy process lets them in before their callers give up.
	narrowest = 16
	// A narrow queue doubles in each widenEvery that finds it under half full. From widest on it is the system's again.
	widenEvery, widest = 50 * time.Millisecond, 4096
	// inARound new connections are about half a millisecond's work.
	inARound = 4
	// leastPatienceMs is more than passes between a request and the close of a client that has only finished writing.
	leastPatienceMs = 15
	// A door that closes waits longestHandshake for those who are half way in, and up to longestEmptying for its queue.
	longestHandshake, longestEmptying = 50 * time.Millisecond, 2 * time.Second
)

// Door keeps the kernel's queue of new connections so short that their callers are still there when their turn comes.
//
// Most clients close a connection when they give up on a request, and dial another for the retry. Merely to accept and
// close one costs more than to serve a request. So the retries could keep the queue full for good, of connections that
// have all been given up. On finding one, the door shortens the queue, and the kernel ignores the calls that
// do not fit. The few that get in are answered in time, and stay open for the next requests.
func Door(port net.Listener) net.Listener {
	if tcp, ok := port.(kernelPort); ok {
		return &door{kernelPort: tcp}
	}
	return port
}

// ReadingDoor is a Door that lets in the connections that were given up too. It is for requests that count though nobody waits for them.
func ReadingDoor(port net.Listener) net.Listener {
	if tcp, ok := port.(kernelPort); ok {
		return &door{kernelPort: tcp, readsAll: true}
	}
	return port
}

// kernelPort is a TCP listener, or one around it. Its connections must be syscall.Conns as well.
type kernelPort interface {
	net.Listener
	syscall.Conn
}

type door struct {
	kernelPort
	readsAll bool

	mu sync.Mutex
	// width is the queue's limit, or zero for the system's.
	width int

	// accepted is for giveWay.
	accepted uint
}

// giveWay comes before each Accept of a server that has a goroutine for each connection. It lets those go first.
func giveWay(port net.Listener) {
	runtime.Gosched()
	if d, ok := port.(*door); ok {
		if d.accepted++; d.accepted%inARound == 0 && d.isNarrow() {
			awaitPoll()
		}
	}
}

// awaitPoll returns once Go has looked for ready sockets again. It seldom does so while any
// goroutine can run, so a stream of new connections would keep the old ones from being read.
func awaitPoll() {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return
	}
	bell, rung := os.NewFile(uintptr(fd), "bell"), false
	defer bell.Close()
	if raw, err := bell.SyscallConn(); err == nil {
		_ = raw.Read(func(uintptr) (done bool) {
			done, rung = rung, true
			_, err := unix.Write(fd, binary.NativeEndian.AppendUint64(nil, 1))
			return done || err != nil
		})
	}
}

// Accept closes the connections that were given up in a crowd, unread.
func (d *door) Accept() (net.Conn, error) {
	for {
		conn, err := d.kernelPort.Accept()
		if err != nil {
			return nil, err
		}
		if d.queued() <= narrowest || !givenUp(infoOf(conn.(syscall.Conn))) {
			return conn, nil
		}
		d.narrow()
		if d.readsAll {
			return conn, nil
		}
		conn.Close()
	}
}

// Close lets a reading door empty first, since the kernel would reset the connections that wait, with all that they have sent.
// Somebody must go on accepting meanwhile.
func (d *door) Close() error {
	if d.readsAll && d.refuseCallers() == nil {
		time.Sleep(longestHandshake)
		for end := time.Now().Add(longestEmptying); d.queued() > 0 && time.Now().Before(end); {
			time.Sleep(time.Millisecond)
		}
	}
	return d.kernelPort.Close()
}

// refuseCallers binds the port to a device that does not exist. To new callers it then seems closed, while its queue and its handshakes stay.
// It fails only if the port is closed.
func (d *door) refuseCallers() error {
	raw, err := d.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, math.MaxInt32)
	})
}

func (d *door) queued() int { return queuedAt(d) }

// queuedAt returns how many connections wait in the kernel's queue.
func queuedAt(port kernelPort) int {
	if info := infoOf(port); info != nil {
		return int(info.Unacked) // as the kernel calls it for a listener
	}
	return 0
}

// givenUp reports that the client has waited for an answer, and has then closed the connection or reset it.
func givenUp(info *unix.TCPInfo) bool {
	if info == nil {
		return false
	}
	// The times count back from now, and a close is the last acknowledgement.
	if info.State == unix.BPF_TCP_CLOSE_WAIT {
		return info.Last_data_recv > info.Last_ack_recv+leastPatienceMs
	}
	return info.State == unix.BPF_TCP_CLOSE && info.Last_data_recv > leastPatienceMs
}

func (d *door) isNarrow() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.width > 0
}

func (d *door) narrow() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.width == 0 {
		time.AfterFunc(widenEvery, d.widen)
	}
	if d.width != narrowest {
		d.setWidth(narrowest)
	}
}

func (d *door) widen() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.queued() < d.width/2 {
		d.setWidth(2 * d.width % widest)
	}
	if d.width > 0 {
		time.AfterFunc(widenEvery, d.widen)
	}
}

// setWidth leaves in the queue what is there already.
func (d *door) setWidth(width int) {
	if d.width = width; width == 0 {
		width = math.MaxInt32 // which the kernel lowers to its limit
	}
	if raw, err := d.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.Listen(int(fd), width) })
	}
}
