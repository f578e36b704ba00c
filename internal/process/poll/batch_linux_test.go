package poll

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// paired is a parked task outside any loop, and its client's end.
func paired(t *testing.T) (_ *task, client int) {
	pair := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0))
	t.Cleanup(func() { unix.Close(pair[0]); unix.Close(pair[1]) })
	task := newTask(nil, pair[0])
	task.mayNotWait, task.overdueAt, task.readLittle = true, 1<<62, true
	return task, pair[1]
}

func randomBytes(n int) []byte {
	out := make([]byte, n)
	for i := range out {
		out[i] = byte(rand.Uint32())
	}
	return out
}

// A server takes a short read for the end of what had come, and dates an id by that.
func TestReadingAheadChangesNoRead(t *testing.T) {
	sizes := []int{1, shortBytes / 2, shortBytes - 1, shortBytes, shortBytes + 1, 2 * shortBytes, 5 * shortBytes}
	for _, sentBytes := range sizes {
		for _, room := range sizes {
			task, client := paired(t)
			sent, batchRoom := randomBytes(sentBytes), make([]byte, shortBytes)
			must(unix.Write(client, sent))
			if task.notice(unix.EPOLLIN, now()); !task.readAhead(batchRoom) {
				t.Fatal("nothing was read ahead")
			}
			task.keepAhead()
			clear(batchRoom)
			buffer := make([]byte, room)
			for want := range slices.Chunk(sent, room) {
				if n, err := task.read(buffer); !bytes.Equal(buffer[:n], want) {
					t.Fatalf("of %d bytes, a read of %d got %d and not %d, or other ones: %v", sentBytes, room, n, len(want), err)
				}
			}
			if _, err := task.read(buffer); err != ErrParked {
				t.Fatalf("after %d bytes in reads of %d: %v", sentBytes, room, err)
			}
		}
	}
}

func TestAReadThatBeganAheadKeepsItsEarliestDate(t *testing.T) {
	task, client := paired(t)
	must(unix.Write(client, make([]byte, shortBytes)))
	cameBy := now()
	task.notice(unix.EPOLLIN, now())
	task.readAhead(make([]byte, shortBytes))
	must(unix.Write(client, []byte("later")))
	if n, _ := task.read(make([]byte, 2*shortBytes)); n != shortBytes+len("later") || task.readAfter > cameBy {
		t.Errorf("%d bytes are said to have come after %v, and the first came by %v", n, task.readAfter, cameBy)
	}
}

// echoWhenWoken answers as package resp does, and ends with its input.
func echoWhenWoken(c *Conn) {
	var owed []byte
	buffer := make([]byte, shortBytes/2)
	c.OnWake(func() {
		c.Write(owed)
		owed = owed[:0]
	})
	var serve func()
	serve = func() {
		n, err := c.ReadOrPark(buffer, serve)
		for ; err == nil; n, err = c.ReadOrPark(buffer, serve) {
			owed = append(owed, buffer[:n]...)
			c.Wake()
		}
		for err != ErrParked && len(owed) > 0 && c.Wait(time.Time{}) {
		}
	}
	c.Go(serve)
}

func TestACrowdOfParkedServersLosesNoByte(t *testing.T) {
	l := Start()
	t.Cleanup(l.Close)
	var clients []*net.TCPConn
	for range 8 * batchTasks {
		conn, client := connect(t, l)
		echoWhenWoken(conn)
		clients = append(clients, client)
	}
	const rounds = 8
	for round := 1; round <= rounds; round++ {
		sent := make([][]byte, len(clients))
		l.Drive(func() (time.Duration, bool) { // so that the loop finds them all at once
			for i, client := range clients {
				sent[i] = randomBytes(1 + rand.IntN([]int{20, 20, 2 * shortBytes}[rand.IntN(3)]))
				if client.Write(sent[i]); round == rounds {
					client.CloseWrite()
				}
			}
			return 0, false
		})
		for i, client := range clients {
			got := make([]byte, len(sent[i]))
			if _, err := io.ReadFull(client, got); err != nil || !bytes.Equal(got, sent[i]) {
				t.Fatalf("in round %d, %d bytes came back changed, or not at all: %v", round, len(got), err)
			}
		}
	}
}
