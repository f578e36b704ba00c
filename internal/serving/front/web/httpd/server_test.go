package httpd

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
)

func varied(w http.ResponseWriter, r *http.Request) {
	switch long := strings.Repeat("0123456789", 10_000); r.URL.Path {
	case "/echo":
		body, err := io.ReadAll(r.Body)
		fmt.Fprintf(w, "%s %v", body, err != nil)
	case "/long":
		io.WriteString(w, "<html>")
		io.WriteString(w, long)
	case "/sized":
		w.Header().Set("Content-Length", fmt.Sprint(len(long)))
		io.WriteString(w, long)
	case "/short":
		w.Header().Set("Content-Length", "9")
		io.WriteString(w, "four")
	case "/unchanged":
		w.WriteHeader(http.StatusNotModified)
	case "/close":
		w.Header().Set("Connection", "close")
	case "/quote":
		w.Header().Set("Quoted", "a\r\nInjected: b")
	case "/abort":
		io.WriteString(w, "begun")
		http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	case "/panic":
		panic("a bug")
	default:
		io.WriteString(w, "hello")
	}
}

// converse sends requests, and one that asks for the end. It describes all the responses.
func converse(client net.Conn, requests string) (told string) {
	defer client.Close()
	go io.WriteString(client, requests+"GET /last HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n")
	method, _, _ := strings.Cut(requests, " ")
	for in := bufio.NewReader(client); ; method = "GET" {
		response, err := http.ReadResponse(in, &http.Request{Method: method})
		if err != nil {
			return told
		}
		body, err := io.ReadAll(response.Body)
		if response.Header.Del("Date"); response.StatusCode >= 400 {
			body, response.Header = nil, nil
		}
		told += fmt.Sprintln(response.StatusCode, response.Header, response.TransferEncoding, response.Close, err != nil, string(body))
	}
}

func TestItAnswersAsTheStandardServerDoes(t *testing.T) {
	const post = "POST /echo HTTP/1.1\r\nHost: h\r\n"
	standard := httptest.NewUnstartedServer(http.HandlerFunc(varied))
	standard.Config.MaxHeaderBytes, standard.Config.ErrorLog = maxHeadBytes, log.New(io.Discard, "", 0)
	standard.Start()
	t.Cleanup(standard.Close)
	everyWay(t, func(t *testing.T, s *site) {
		s.serve(varied)
		for _, requests := range []string{
			get("/") + get("/long") + get("/sized") + get("/unchanged") + get("/quote"),
			get("/short"), get("/close"), get("/abort"), get("/panic"),
			"HEAD / HTTP/1.1\r\nHost: h\r\n\r\n",
			"HEAD /sized HTTP/1.1\r\nHost: h\r\n\r\n",
			"GET / HTTP/1.0\r\n\r\n",
			"GET / HTTP/1.0\r\nConnection: keep-alive\r\n\r\n",
			"GET /long HTTP/1.0\r\nConnection: keep-alive\r\n\r\n",
			post + "Content-Length: 2\r\n\r\nab\r\n",
			post + "Content-Length: 9000\r\n\r\n" + strings.Repeat("x", 9000),
			post + "Content-Length: 2\r\nExpect: 100-continue\r\n\r\nab",
			post + "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n2\r\nbc\r\n0\r\nTrailing: 1\r\n\r\n",
			fmt.Sprintf("POST / HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", len(get("/long")), get("/long")),
			post + "Expect: miracles\r\n\r\n",
			post + "Content-Length: 1\r\nContent-Length: 2\r\n\r\nab",
			post + "Content-Length : 2\r\n\r\nab",
			post + "Content-Length: -2\r\n\r\n",
			post + "Host: another\r\n\r\n",
			post + "Bad: a\x00b\r\n\r\n",
			post + "Long: " + strings.Repeat("x", maxHeadBytes-100) + "\r\n\r\n",
			post + "Long: " + strings.Repeat("x", maxHeadBytes+2*bufferBytes) + "\r\n\r\n",
			"GET / HTTP/1.1\r\nHost: a b\r\n\r\n",
			"GET / HTTP/3.0\r\nHost: h\r\n\r\n",
			"PING\r\n",
		} {
			if got, want := converse(s.dial(), requests), converse(dial(t, standard.Listener.Addr(), nil), requests); got != want {
				t.Errorf("%.120q got\n%.400s\nand not\n%.400s", requests, got, want)
			}
		}
		s.awaitNothingHeld()
	})
}

func TestNothingBehindABrokenBodyIsTakenForARequest(t *testing.T) {
	everyWay(t, func(t *testing.T, s *site) {
		s.serve(varied)
		for _, path := range []string{"/", "/echo"} {
			for _, chunks := range []string{"zz\r\n", "0\r\nno colon\r\n\r\n"} {
				if told := converse(s.dial(), "POST "+path+" HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n"+chunks); strings.Count(told, "map[") != 1 {
					t.Errorf("%s with %q got\n%s", path, chunks, told)
				}
			}
		}
	})
}

func TestEachRequestGivesItsBytesBack(t *testing.T) {
	everyWay(t, func(t *testing.T, s *site) {
		s.Bytes = share.NewRoom(16<<10, 0)
		s.serve(func(w http.ResponseWriter, r *http.Request) {
			if _, err := io.ReadAll(r.Body); errors.Is(err, ErrNoRoom) {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		})
		client := s.dial()
		post := func(size, want int) {
			fmt.Fprintf(client, "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", size, strings.Repeat("x", size))
			if response, err := http.ReadResponse(bufio.NewReader(client), nil); err != nil || response.StatusCode != want {
				t.Fatalf("a request of %d bytes: %v, %v", size, response, err)
			}
		}
		for range 5 {
			post(10<<10, http.StatusOK)
			eventually(t, "its bytes came back", func() bool { return s.Bytes.Stats().Held == 0 })
		}
		post(20<<10, http.StatusServiceUnavailable)
		s.awaitNothingHeld()
	})
}

func TestAHandlerLearnsThatItsClientHasGone(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only a loop watches a socket that nobody reads")
	}
	everyWay(t, func(t *testing.T, s *site) {
		begun := make(chan struct{})
		s.serve(func(_ http.ResponseWriter, r *http.Request) {
			for close(begun); s.IsQuick(r) && r.Context().Err() == nil; {
				connOf(r).Wait(time.Time{})
			}
			<-r.Context().Done()
		})
		client := s.dial()
		io.WriteString(client, get("/"))
		<-begun
		client.Close()
		s.awaitNothingHeld()
	})
}

func TestAResponseWaitsForItsReaderUntilItsDeadline(t *testing.T) {
	const read, most = 24 << 20, 1 << 30
	everyWay(t, func(t *testing.T, s *site) {
		ended, hasStopped := make(chan error, 1), make(chan struct{}, 1)
		s.serve(func(w http.ResponseWriter, r *http.Request) {
			var err error
			for sent, piece := 0, make([]byte, 1<<20); err == nil && sent < most; sent += len(piece) {
				if sent == read {
					Aside(r, func() { <-hasStopped })
				}
				if sent >= read {
					http.NewResponseController(w).SetWriteDeadline(time.Now().Add(50 * time.Millisecond))
				}
				_, err = w.Write(piece)
			}
			ended <- err
		})
		client := s.dial()
		io.WriteString(client, get("/"))
		time.Sleep(30 * time.Millisecond) // so that the socket fills
		if _, err := io.CopyN(io.Discard, client, read); err != nil {
			t.Fatal(err)
		}
		close(hasStopped)
		if err := <-ended; !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the writes ended with %v", err)
		}
		s.awaitNothingHeld()
	})
}

func TestAShutdownAnswersWhatHasBegun(t *testing.T) {
	everyWay(t, func(t *testing.T, s *site) {
		begun, mayEnd, ended := make(chan struct{}), make(chan struct{}), make(chan struct{})
		server := s.serve(func(_ http.ResponseWriter, r *http.Request) {
			close(begun)
			Aside(r, func() { <-mayEnd })
		})
		idle, busy := s.dial(), s.dial()
		io.WriteString(busy, get("/"))
		<-begun
		go func() {
			server.Shutdown(t.Context())
			close(ended)
		}()
		if _, err := idle.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the idle connection: %v", err)
		}
		close(mayEnd)
		if response, err := http.ReadResponse(bufio.NewReader(busy), nil); err != nil || !response.Close {
			t.Errorf("the busy connection: %v, %v", response, err)
		}
		busy.Close()
		<-ended
	})
}
