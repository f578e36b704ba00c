package packages

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
)

// try is one command that a client has sent, as words.
type try []string

func (t try) has(words ...string) bool {
	return !slices.ContainsFunc(words, func(word string) bool { return !slices.Contains(t, word) })
}

// canRun is false for the tries that only ask for the time.
func (t try) canRun() bool {
	return len(t) < 3 || !slices.Equal(t[len(t)-3:], try{"WITHIN", "0", "1"})
}

// rule decides what becomes of a try. It may call send, and returns the reply, or hangUp.
type rule func(t try, send func(try) string) string

const hangUp = ""

func pass(t try, send func(try) string) string { return send(t) }

func down(try, func(try) string) string { return hangUp }

// proxy stands between a client and the edge, and passes on one command at a time.
type proxy struct {
	url  string
	edge string
	mu   sync.Mutex
	rule rule
	seen []try
}

func newProxy(t *testing.T, listener net.Listener, edge string) *proxy {
	t.Cleanup(func() { listener.Close() })
	p := &proxy{url: "redis://" + listener.Addr().String(), edge: edge, rule: pass}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go p.carry(near)
		}
	}()
	return p
}

func (p *proxy) follow(r rule) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rule = r
}

// once applies a rule to the next try that has a word and can run, and another to all that come after it.
// The channel gets that try.
func (p *proxy) once(word string, first, then rule) <-chan try {
	caught := make(chan try, 1)
	var only sync.Once
	p.follow(func(t try, send func(try) string) string {
		now := rule(pass)
		if t.has(word) && t.canRun() {
			now = then
			only.Do(func() {
				now = first
				p.follow(then)
				caught <- t
			})
		}
		return now(t, send)
	})
	return caught
}

func (p *proxy) count(words ...string) (n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, t := range p.seen {
		if t.has(words...) && t.canRun() {
			n++
		}
	}
	return n
}

func (p *proxy) carry(near net.Conn) {
	defer near.Close()
	far, err := dial(p.edge)
	if err != nil {
		return
	}
	defer far.Close()
	requests := bufio.NewReader(near)
	for {
		_, words, err := readValue(requests)
		if err != nil {
			return
		}
		p.mu.Lock()
		p.seen = append(p.seen, words)
		decide := p.rule
		p.mu.Unlock()
		reply := decide(words, func(t try) string {
			raw, _ := far.ask(t)
			return raw
		})
		if reply == hangUp {
			return
		}
		io.WriteString(near, reply)
	}
}

type connection struct {
	net.Conn
	replies *bufio.Reader
}

func dial(address string) (connection, error) {
	conn, err := net.Dial("tcp", address)
	return connection{conn, bufio.NewReader(conn)}, err
}

// ask returns the reply as readValue does, or nothing if the connection has failed.
func (c connection) ask(t try) (string, []string) {
	request := fmt.Appendf(nil, "*%d\r\n", len(t))
	for _, word := range t {
		request = fmt.Appendf(request, "$%d\r\n%s\r\n", len(word), word)
	}
	c.Write(request)
	raw, words, err := readValue(c.replies)
	if err != nil {
		return hangUp, nil
	}
	return raw, words
}

// readValue returns one value of RESP as it came, and all the strings and numbers in it.
func readValue(r *bufio.Reader) (raw string, words []string, err error) {
	raw, err = r.ReadString('\n')
	if err != nil {
		return "", nil, err
	}
	head := strings.TrimSpace(raw[1:])
	n, _ := strconv.Atoi(head)
	switch kind := raw[0]; {
	case kind == '$' && n >= 0:
		body := make([]byte, n+2)
		_, err = io.ReadFull(r, body)
		return raw + string(body), []string{string(body[:n])}, err
	case kind == '%':
		n *= 2
	case kind != '*':
		return raw, []string{head}, nil
	}
	for range n {
		part, more, err := readValue(r)
		if err != nil {
			return "", nil, err
		}
		raw += part
		words = append(words, more...)
	}
	return raw, words, nil
}
