package web

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestNamesThatAreNotUnicodeAreRefused(t *testing.T) {
	f := start(t, nil)
	for _, name := range []string{"m\xfcller", `a\ud83d`, `\ude00`, `\ud83dx`, `\ud83d\ud83d`, `\ud83d\n`, `\\\ud83d`, `\ude00\ud83d`, "\xed\xa0\xbd"} {
		f.expect(`POST /v1/add {"key":"`+name+`","n":1}`, 400, "valid Unicode")
		f.expect(`POST /v1/all {"checks":[{"op":"reserve","key":"b","hold":"`+name+`","n":1,"ttl_ms":9}]}`, 400, "valid Unicode")
	}
	for name, query := range map[string]string{
		`\ud83d\ude00`: "%F0%9F%98%80", `\\ud83d`: "%5Cud83d", `\ufffd`: "%EF%BF%BD", "\ufffd\u00fc": "%EF%BF%BD%C3%BC", `\u0041\n`: "A%0A",
	} {
		f.expect(`POST /v1/add {"key":"`+name+`","n":1}`, 200, "{}")
		f.expect(`GET /v1/get?key=`+query, 200, `"value":1}`)
	}
}

// answering gives every command one reply.
type answering struct {
	failing
	reply command.Reply
}

func (b answering) Open(deliver func(submit.Pack)) submit.Source {
	b.deliver = deliver
	return b
}

func (b answering) Submit(submit.Pack, submit.Terms) { b.deliver(submit.Pack(nil).Append(0, b.reply)) }

// unread is a client that takes no reply until the test ends.
type unread struct {
	*httptest.ResponseRecorder
	offered chan<- int
	leave   <-chan struct{}
}

func (u unread) Write(body []byte) (int, error) {
	u.offered <- len(body)
	<-u.leave
	return len(body), nil
}

func TestUnreadRepliesAreChargedToTheirUser(t *testing.T) {
	const size, clients = 8 << 20, 100
	pool := share.NewPool(size)
	long := answering{reply: command.AppendBulk(nil, []byte(strings.Repeat("\x01", 48<<10)))}
	f := startWith(t, Config{Backend: long, Users: authtest.Users(t), Buffers: pool})
	offered, leave, left, held := make(chan int), make(chan struct{}), make(chan struct{}), 0
	for range clients {
		go func() {
			f.handler.ServeHTTP(unread{httptest.NewRecorder(), offered, leave}, makeRequest("GET /v1/get?key=shop:s", []string{as("reader")}))
			left <- struct{}{}
		}()
		held += <-offered
	}
	if held > pool.Taken() || pool.Taken() > size {
		t.Errorf("%d bytes wait for their clients, and %d of %d are charged", held, pool.Taken(), size)
	}
	f.expect("GET /v1/get?key=shop:s", 503, "TRYAGAIN", as("reader"))
	f.expect("GET /v1/get?key=shop:s", 200, `"found":true`, as("admin"))
	close(leave)
	for range clients {
		<-left
	}
	if pool.Taken() != 0 {
		t.Errorf("%d bytes were not given back", pool.Taken())
	}
}

func TestShortRepliesNeedNoRoom(t *testing.T) {
	f := startWith(t, Config{Backend: submittest.New(submittest.Options{}), Buffers: share.NewPool(0)})
	f.expect(`POST /v1/add {"key":"b","n":7}`, 200, "{}")
	f.expect(`GET /v1/get?key=b`, 200, `"value":7`)
	f.expect(`GET /v1/inspect?key=b`, 200, `"balance":7`)
}

// If the answer depended on the client's header, the client could test guessed secrets through the proxy.
func TestAProxysClientCannotChangeWhoAsksTheGate(t *testing.T) {
	f := start(t, authtest.Users(t))
	const gate = "GET /v1/gate?key=shop:k&limit=1000&period_ms=1000"
	prefixes := []string{"", "Tallyhouse-"}
	for _, proxy := range prefixes {
		for _, client := range prefixes {
			for _, guess := range []string{as("reader"), as("reader") + "x", as("admin")} {
				f.expect(gate, http.StatusOK, "true", proxy+as("gateway"), client+guess)
				f.expect(gate, http.StatusOK, "true", client+guess, client+guess, proxy+as("gateway"))
			}
		}
	}
	f.expect(gate, http.StatusUnauthorized, "NOAUTH", as("reader")+"x", "Tallyhouse-"+as("gateway")+"x")
	f.expect(gate, http.StatusForbidden, "NOPERM", as("reader"), "Tallyhouse-"+as("gateway")+"x")
}

func TestTheGateRefusesTwoValuesForItsKey(t *testing.T) {
	f := start(t, nil)
	for i := range 3 {
		f.expect("GET /v1/gate?key=api:&header=x-api-key&limit=1&period_ms=60000", 400, "only once", fmt.Sprint("X-Api-Key: decoy", i), "X-Api-Key: ann")
	}
}

func TestAStringThatIsNotTextIsShownExactly(t *testing.T) {
	f := startWith(t, Config{Backend: answering{reply: command.AppendBulk(nil, []byte("m\xfcller"))}})
	f.expect("GET /v1/get?key=s", 200, `{"base64":"bfxsbGVy","found":true}`)
}
