// Package talk has plain clients of Redis's protocol and of HTTP. They never resend, so each
// request in the record was sent exactly once. Replies are written as package history has them.
package talk

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/history"
)

// An Endpoint is a port of one process, and the credentials to use there.
type Endpoint struct {
	Process      int
	Address      string
	TLS          *tls.Config // nil for none
	User, Secret string      // empty for none
	Patience     time.Duration
	Gag          *Gag // of the process, if it has one
}

// A Gag makes clients ignore a process that runs on beyond the moment at which its power is to have failed.
type Gag struct {
	changes atomic.Int64 // odd while it is on
}

// Toggle puts the gag on, or takes it off.
func (g *Gag) Toggle() { g.changes.Add(1) }

// Listen returns a function that says whether the gag has been off ever since.
func (g *Gag) Listen() (heard func() bool) {
	if g == nil {
		return func() bool { return true }
	}
	then := g.changes.Load()
	return func() bool { return then%2 == 0 && g.changes.Load() == then }
}

// Within returns the endpoint with another limit on connecting, and on each exchange.
func (e Endpoint) Within(patience time.Duration) Endpoint {
	e.Patience = patience
	return e
}

// A Conn is a connection that speaks RESP. Once it has failed, every reply is Lost or Unsent.
type Conn struct {
	Endpoint
	Text string // the last string or error that was read, in full

	socket net.Conn
	in     *bufio.Reader
	heard  func() bool
	broken bool
	wire   *strings.Builder // gets the bytes that are read, unless it is nil
	unsent bool             // the last commands came after it broke
}

// Dial connects and logs in. If it cannot, the connection is broken from the start.
func (e Endpoint) Dial() *Conn {
	c := &Conn{Endpoint: e, heard: e.Gag.Listen()}
	socket, err := net.DialTimeout("tcp", e.Address, e.Patience)
	if err != nil {
		c.broken = true
		return c
	}
	socket.(*net.TCPConn).SetLinger(0) // a client that gives up must leave nothing on its way
	if e.TLS != nil {
		socket = tls.Client(socket, e.TLS)
	}
	c.socket, c.in = socket, bufio.NewReader(socket)
	if e.User != "" && c.Do("AUTH", e.User, e.Secret) != "OK" {
		c.Close()
	}
	return c
}

// Ask sends one command on a connection of its own.
func (e Endpoint) Ask(command ...string) string {
	c := e.Dial()
	defer c.Close()
	return c.Do(command...)
}

// Broken is true once the connection has failed or was closed.
func (c *Conn) Broken() bool { return c.broken }

// Close resets the connection.
func (c *Conn) Close() {
	c.broken = true
	if secure, ok := c.socket.(*tls.Conn); ok {
		secure.NetConn().Close()
	} else if c.socket != nil {
		c.socket.Close()
	}
}

// Send writes commands. All their replies must be read before the next call.
func (c *Conn) Send(commands ...[]string) {
	if c.unsent = c.broken; c.unsent {
		return
	}
	var out []byte
	for _, command := range commands {
		out = fmt.Appendf(out, "*%d\r\n", len(command))
		for _, word := range command {
			out = fmt.Appendf(out, "$%d\r\n%s\r\n", len(word), word)
		}
	}
	c.Wait()
	if len(out) > 16<<10 {
		go c.socket.Write(out) // the store may stop reading until we take some replies
	} else {
		c.socket.Write(out)
	}
}

// Wait gives the replies that are still due the whole patience again.
func (c *Conn) Wait() {
	if !c.broken {
		c.socket.SetDeadline(time.Now().Add(c.Patience))
	}
}

// Read returns the next reply.
func (c *Conn) Read() string {
	if c.unsent {
		return history.Unsent
	}
	if c.broken {
		return history.Lost
	}
	reply, err := c.parse()
	if err != nil || !c.heard() {
		c.Text = fmt.Sprint(err)
		c.Close()
		return history.Lost
	}
	return reply
}

// ReadWire returns the next reply as it came. It is empty if that is lost, and the error Unsent if its command was not sent.
func (c *Conn) ReadWire() string {
	c.wire = new(strings.Builder)
	defer func() { c.wire = nil }()
	switch c.Read() {
	case history.Lost:
		return ""
	case history.Unsent:
		return history.Unsent + "\r\n"
	}
	return c.wire.String()
}

func (c *Conn) keep(read string) {
	if c.wire != nil {
		c.wire.WriteString(read)
	}
}

func (c *Conn) parse() (string, error) {
	line, err := c.in.ReadString('\n')
	if err != nil {
		return "", err
	}
	c.keep(line)
	if len(line) < len("+\r\n") || strings.HasPrefix(line, "-ERR max number of clients") {
		return "", fmt.Errorf("%q is no reply to a command", line)
	}
	c.Text = line[1 : len(line)-2]
	switch kind, size := line[0], history.Int(c.Text); {
	case kind == '-':
		prefix, _, _ := strings.Cut(c.Text, " ")
		if bare := "-" + strings.TrimSuffix(prefix, ":"); slices.Contains([]string{"-TRYAGAIN", "-LOADING", "-CLUSTERDOWN"}, bare) {
			return bare, nil // in a pipeline these have a colon
		}
		return "-" + prefix, nil
	case kind != '$' && kind != '*':
		return c.Text, nil
	case size < 0:
		return "nil", nil
	case kind == '$':
		body := make([]byte, size+2)
		_, err := io.ReadFull(c.in, body)
		c.Text = string(body[:size])
		c.keep(c.Text)
		c.keep("\r\n")
		return history.Word(c.Text), err
	default:
		items := make([]string, size)
		for i := 0; i < size && err == nil; i++ {
			items[i], err = c.parse()
		}
		return history.Array(items...), err
	}
}

// Do sends one command and returns its reply.
func (c *Conn) Do(command ...string) string {
	c.Send(command)
	return c.Read()
}

// Pipeline sends commands together. They were clean if no reply is or holds an error.
func (c *Conn) Pipeline(commands ...[]string) (replies []string, clean bool) {
	c.Send(commands...)
	return c.Replies(len(commands))
}

// Replies is the second half of Pipeline.
func (c *Conn) Replies(n int) (replies []string, clean bool) {
	clean = true
	for range n {
		reply := c.Read()
		replies = append(replies, reply)
		clean = clean && !slices.ContainsFunc(strings.Fields(reply), IsError)
	}
	return replies, clean
}

// IsError tells an error from other replies.
func IsError(reply string) bool { return strings.HasPrefix(reply, "-") && !history.IsInt(reply) }

// Answered is false of a refusal, and of a reply that leaves the outcome unknown.
func Answered(reply string) bool { return history.OutcomeOf(reply) == history.Answered }

// Commands splits a text into commands at "|" and into words at spaces, and puts a key for each "$".
func Commands(text, key string) (commands [][]string) {
	for line := range strings.SplitSeq(text, "|") {
		commands = append(commands, strings.Fields(strings.ReplaceAll(line, "$", key)))
	}
	return commands
}
