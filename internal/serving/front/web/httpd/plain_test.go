package httpd

import (
	"bufio"
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"
)

const stockHead = "POST /v1/add HTTP/1.1\r\nHost: h:1\r\nUser-Agent: Go-http-client/1.1\r\ncontent-length: 2\r\nConnection: keep-alive\r\n\r\n"

func buffered(text string) *bufio.Reader {
	input := bufio.NewReader(strings.NewReader(text))
	input.Peek(1)
	return input
}

// outcome is all that a handler can see of a request, and what is left for the next.
func outcome(r *http.Request, input io.Reader) []any {
	content, err := io.ReadAll(r.Body)
	rest, _ := io.ReadAll(input)
	head := *r
	head.Body = nil
	return []any{head, r.Body == http.NoBody, string(content), err, string(rest)}
}

// agreesWithTheLibrary reports whether the text begins with a plain head.
func agreesWithTheLibrary(t *testing.T, text string) (isPlain bool) {
	e, ours, theirs := exchanges.Get().(*exchange), buffered(text), buffered(text)
	defer e.release()
	got := e.readPlain(ours)
	if got == nil {
		if rest, _ := io.ReadAll(ours); string(rest) != text {
			t.Fatalf("of %q it has left only %q", text, rest)
		}
		return false
	}
	want, err := http.ReadRequest(theirs)
	if err != nil {
		t.Fatalf("%q passes for plain, and net/http says: %v", text, err)
	}
	if got, want := outcome(got, ours), outcome(want, theirs); !reflect.DeepEqual(got, want) {
		t.Fatalf("%q is read as\n%+v, and by net/http as\n%+v", text, got, want)
	}
	return true
}

var plainRequests = []string{
	stockHead + "{}", stockHead + "{", stockHead + "{}" + get("/"),
	"GET /v1/gate?key=a%20b&limit=5 HTTP/1.1\r\nHost: h\r\nX-Real-IP:\t::1 \r\nEmpty:\r\nConnection: close\r\nContent-Length: 0\r\n\r\n",
}

func TestPlainHeadsAndAllNearThemAreReadAsTheLibraryDoes(t *testing.T) {
	pieces := []string{
		"", " ", "\t", "\r", "\n", "\r\n", "\r\n ", ":", "?", "#", "%", "/", "+", "-", "0", "A", "_", ",", "\x00", "\x7f", "\xff",
		"Host: i\r\n", "Host:\r\n", "Content-Length: 1\r\n", "Transfer-Encoding: chunked\r\n", "Pragma: no-cache\r\n", "Trailer: A\r\n",
		"Connection: a, Close\r\n", "User-Agent: b\r\n", strings.Repeat("A: b\r\n", mostPlainFields),
	}
	for _, request := range plainRequests {
		if !agreesWithTheLibrary(t, request) {
			t.Errorf("%q is not taken for plain", request)
		}
		for at := range request {
			for _, piece := range pieces {
				agreesWithTheLibrary(t, request[:at]+piece+request[at:])
				agreesWithTheLibrary(t, request[:at]+piece+request[at+1:])
			}
		}
	}
}

func FuzzPlainHeads(f *testing.F) {
	for _, request := range plainRequests {
		f.Add(request)
	}
	f.Fuzz(func(t *testing.T, text string) { agreesWithTheLibrary(t, text) })
}
