// Package upstream is the calling end of the native protocol: one connection from an
// edge or a Go client to its server. Package frame defines the protocol.
package upstream

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Pong is what a server says of itself.
type Pong struct {
	session.Pong
	// Ownership is its group's, if its cluster is one. It is the same pointer for as long as that stays the same.
	Ownership *slot.Ownership
	// version is that of the protocol, in a hello.
	version uint64
}

// RefusedError is a server's refusal of the handshake, such as a wrong password.
type RefusedError struct{ Text string }

func (e *RefusedError) Error() string { return e.Text }

// IsWrongCredential reports a RefusedError that is about the user or its secret.
func IsWrongCredential(err error) bool {
	refused, ok := errors.AsType[*RefusedError](err)
	return ok && (strings.HasPrefix(refused.Text, "NOAUTH") || strings.HasPrefix(refused.Text, "WRONGPASS"))
}

// Client is the calling end of a connection. Whoever opened it runs Listen; the
// other methods are safe for concurrent use.
type Client struct {
	// OnSlots, if set before Listen, is told when the ownership changes.
	OnSlots func(*slot.Ownership)
	// OnVoters is the same for the cluster's members.
	OnVoters func(*frame.VoterList)

	user    string
	version uint64
	conn    Conn
	frames  *frame.Reader
	out     *frame.Outbox[Conn]
	// ownership is the last that the server has told of.
	ownership *slot.Ownership
	queued    time.Duration
	// ended is closed when Listen returns.
	ended chan struct{}

	mu        sync.Mutex
	questions map[uint64]chan<- browsed
	lastID    uint64
}

// Open shakes hands on a new connection to a RESP port, which it then owns.
// An empty password skips AUTH.
func Open(ctx context.Context, socket net.Conn, user, password string, self frame.Program) (*Client, Pong, error) {
	conn, ok := socket.(Conn)
	if !ok {
		conn = NewSocket(socket)
	}
	user = cmp.Or(user, command.DefaultUser)
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	conn.SetDeadline(time.Now().Add(timeouts.NativeHello))
	in := bufio.NewReaderSize(conn, 16<<10)
	self.Instance = cmp.Or(self.Instance, rand.Uint64()|1)
	pong, err := shakeHands(conn, in, user, password, self)
	if err != nil {
		conn.Close()
		return nil, Pong{}, err
	}
	conn.SetDeadline(time.Time{})
	return &Client{user: user, queued: admit.Untold, version: pong.version, ownership: pong.Ownership, conn: conn, frames: frame.NewReader(in), out: frame.NewOutbox(conn), ended: make(chan struct{}), questions: map[uint64]chan<- browsed{}}, pong, nil
}

func shakeHands(conn net.Conn, in *bufio.Reader, user, password string, self frame.Program) (_ Pong, err error) {
	if password != "" {
		err = askRESP(conn, in, "AUTH", user, password)
	}
	if err == nil {
		err = askRESP(conn, in, "TH.NATIVE")
	}
	if err == nil {
		_, err = conn.Write(frame.Append(nil, frame.Hello, self.Encode(), frame.Version))
	}
	if err != nil {
		return Pong{}, err
	}
	return readHello(frame.NewReader(in))
}

func readHello(frames *frame.Reader) (pong Pong, err error) {
	k, payload, err := frames.Next()
	if err != nil {
		return pong, err
	}
	if k == frame.Goodbye {
		return pong, &RefusedError{string(payload)}
	}
	var version uint64
	payload, err = frame.ReadNumbers(payload, &version)
	if err != nil || k != frame.Hello || version > frame.Version {
		return pong, fmt.Errorf("expected a hello of version %d at most, got frame %d of version %d", frame.Version, k, version)
	}
	if version < frame.OldestVersion {
		return pong, &RefusedError{fmt.Sprintf("the server speaks only version %d, and this client needs %d: upgrade the server", version, frame.OldestVersion)}
	}
	pong, err = readPong(payload)
	pong.version = version
	return pong, err
}

// askRESP sends a command that should be answered OK.
func askRESP(conn net.Conn, replies *bufio.Reader, words ...string) error {
	request := "*" + strconv.Itoa(len(words)) + "\r\n"
	for _, word := range words {
		request += "$" + strconv.Itoa(len(word)) + "\r\n" + word + "\r\n"
	}
	if _, err := conn.Write([]byte(request)); err != nil {
		return err
	}
	line, err := replies.ReadSlice('\n')
	if err != nil {
		return fmt.Errorf("no answer to %s (do both ends agree on TLS?): %w", words[0], err)
	}
	reply := strings.TrimSpace(string(line))
	if text, refused := strings.CutPrefix(reply, "-"); refused {
		return &RefusedError{text}
	}
	if reply != "+OK" {
		return fmt.Errorf("%s got %.40q: is this the --listen address?", words[0], reply)
	}
	return nil
}

func readPong(payload []byte) (Pong, error) {
	var ready, micros, cluster, room uint64
	tail, err := frame.ReadNumbers(payload, &ready, &micros, &cluster, &room)
	pong := Pong{Pong: session.Pong{Clock: time.UnixMicro(int64(micros)), Ready: ready == 1, Cluster: cluster, RoomBytes: int(min(room, math.MaxInt32))}}
	r := wire.NewReader(tail)
	pong.Format = format.Number(r.Uint())
	for err == nil {
		switch r.Byte() {
		case frame.OwnershipMark:
			pong.Ownership, err = slot.ParseOwnership(string(r.Bytes()))
			err = cmp.Or(r.Err(), err)
		case frame.PlansMark:
			pong.Plans = r.Fixed()
		case frame.MembersMark:
			for range r.Count(9) {
				pong.Members = append(pong.Members, session.Member{Rank: r.Uint(), Cluster: r.Fixed()})
			}
		case frame.SkewsMark:
			pong.Skews.Groups, err = readSkews(r)
		case frame.NineMark:
		case frame.OriginalMark:
			pong.Original = true
		case frame.ElectionMark:
			pong.Election = time.Duration(min(r.Uint(), uint64(timeouts.LongestOutcome)))
		default:
			return pong, nil
		}
	}
	return pong, err
}

// EncodeMembers returns what follows frame.MembersMark, or nothing if there are none.
func EncodeMembers(members []session.Member) string {
	if len(members) == 0 {
		return ""
	}
	var w wire.Writer
	w.Int(len(members))
	for _, m := range members {
		w.Uint(m.Rank)
		w.Fixed(m.Cluster)
	}
	return string(w)
}

// User is the name that the client logged in under.
func (c *Client) User() string { return c.user }

// Queued is what the server has said of its latest replies, as in submit.Reporter, or admit.Untold. It is for Listen's onReplies.
func (c *Client) Queued() time.Duration { return c.queued }

// Send copies commands and returns at once. If the connection is broken they
// are lost, which Listen reports.
func (c *Client) Send(commands submit.Pack, timeout time.Duration) {
	c.out.SendPack(frame.Commands, commands, uint64(max(timeout, 0).Microseconds()))
}

// SendFor is Send for commands that may be another user's, or have a date. Both are as in submit.Terms.
func (c *Client) SendFor(owner command.Owner, date command.Time, commands submit.Pack, timeout time.Duration) {
	switch micros := uint64(max(timeout, 0).Microseconds()); {
	case date != 0:
		c.out.SendPack(frame.CommandsDated, commands, uint64(date), uint64(owner), micros)
	case owner != command.Nobody:
		c.out.SendPack(frame.CommandsFor, commands, uint64(owner), micros)
	default:
		c.Send(commands, timeout)
	}
}

// Ping asks for a pong.
func (c *Client) Ping() { c.out.Send(frame.Ping, nil) }

// PingWith also passes on counts of failed commands, by tenant. It takes as many
// as fit well within a server's least allowance. If the connection breaks they are lost.
func (c *Client) PingWith(failures iter.Seq2[string, uint64]) {
	const enoughBytes = 2 << 10
	var pack submit.Pack
	for name, count := range failures {
		if pack = pack.Append(count, []byte(name)); len(pack) >= enoughBytes {
			break
		}
	}
	c.out.Send(frame.Ping, pack)
}

// Close ends the connection, and with it Listen.
func (c *Client) Close() { c.conn.Close() }

// Listen hands over what the server sends, until the connection fails or
// carries nothing for as long as silence. It then closes the connection and
// says why. onReplies must not keep its pack.
func (c *Client) Listen(silence time.Duration, onReplies func(submit.Pack), onPong func(Pong)) error {
	var err error
	for err == nil {
		c.conn.SetReadDeadline(time.Now().Add(silence))
		err = c.receive(onReplies, onPong)
	}
	c.conn.Close()
	close(c.ended)
	return c.out.Close(err)
}

func (c *Client) receive(onReplies func(submit.Pack), onPong func(Pong)) error {
	k, payload, err := c.frames.Next()
	if err != nil {
		return err
	}
	switch k {
	case frame.Replies, frame.Timed:
		if k == frame.Timed {
			var micros uint64
			payload, err = frame.ReadNumbers(payload, &micros)
			c.queued = time.Duration(min(micros, uint64(timeouts.LongestOutcome.Microseconds()))) * time.Microsecond
		}
		if err != nil || !frame.WellFormed(payload) {
			return frame.ErrMalformed
		}
		onReplies(payload)
		return nil
	case frame.Pong:
		pong, err := readPong(payload)
		if err == nil {
			pong.Ownership = c.ownership
			onPong(pong)
		}
		return err
	case frame.Slots:
		if c.ownership, err = slot.ParseOwnership(string(payload)); err == nil && c.OnSlots != nil {
			c.OnSlots(c.ownership)
		}
		return err
	case frame.Voters:
		list, err := frame.ReadVoterList(payload)
		if err == nil && c.OnVoters != nil {
			c.OnVoters(list)
		}
		return err
	case frame.Browsed, frame.Failed:
		return c.receiveBrowsed(k, payload)
	case frame.Goodbye:
		return fmt.Errorf("the server said goodbye: %s", payload)
	}
	return fmt.Errorf("%w: unknown kind %d", frame.ErrMalformed, k)
}
