package httpd

import (
	"net/http"
	"strings"
	"testing"
)

func TestARequestWhoseEndIsInDoubtIsRefusedWithAllBehindIt(t *testing.T) {
	const chunked, sized = "transfer-encoding: chunked\r\n", "CONTENT-LENGTH: 40\r\n"
	heads := []string{
		"POST / HTTP/1.1\r\nHost: h\r\n" + chunked + sized,
		"POST / HTTP/1.1\nHost: h\nContent-Length: 0\n" + chunked,
		"POST / HTTP/1.0\r\nConnection: keep-alive\r\n" + chunked,
	}
	for pad := bufferBytes - 80; pad < bufferBytes; pad += 7 { // a read ends within a name
		heads = append(heads, "POST / HTTP/1.1\r\nHost: h\r\nPad: "+strings.Repeat("x", pad)+"\r\n"+sized+chunked)
	}
	everyWay(t, func(t *testing.T, s *site) {
		s.serve(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("%s %s ran", r.Method, r.URL) })
		for _, head := range heads {
			if got := converse(s.dial(), head+"\r\n0\r\n\r\n"+get("/inner")); !strings.HasPrefix(got, "400 ") || strings.Count(got, "\n") != 1 {
				t.Errorf("%.80q got %s", head, got)
			}
		}
	})
}

func TestOnlyARequestsOwnHeadSaysWhereItEnds(t *testing.T) {
	const post = "POST /echo HTTP/1.1\r\nHost: h\r\n"
	const chunked, sized = post + "Transfer-Encoding: chunked\r\n\r\n13\r\nContent-Length: 1\r\n\r\n0\r\n\r\n", post + "Content-Length: 1\r\n\r\na"
	s := newSite(t, true)
	s.serve(varied)
	if got := converse(s.dial(), chunked+sized+chunked); strings.Count(got, "200 ") != 4 {
		t.Errorf("got %s", got)
	}
}

func TestHTTP11NeedsAHost(t *testing.T) {
	s := newSite(t, true)
	s.serve(varied)
	if got := converse(s.dial(), "GET / HTTP/1.1\r\n\r\n"); !strings.HasPrefix(got, "400 ") {
		t.Errorf("got %s", got)
	}
}
