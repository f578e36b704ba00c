package web

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestTheGateSaysWhenABucketsNextTokenComes(t *testing.T) {
	f := start(t, nil)
	for query, want := range map[string]string{
		"key=a&n=60": "r=0;t=1", "key=b&n=30": "r=30;t=1", "key=c&n=0": "r=60;t=0", "key=d&n=500&burst=600": "r=100;t=1", "key=e&n=60&op=window": "r=0;t=50",
	} {
		if got := f.expect("GET /v1/gate?limit=60&period_ms=60000&"+query, 200, "").Get("RateLimit"); got != `"default";`+want {
			t.Errorf("%s got %s", query, got)
		}
	}
}

// Traefik asks through Go's client, which repeats a GET if a connection that it has used before breaks.
func TestAProxyWrittenInGoDoesNotRepeatWhatADyingEdgeHasCharged(t *testing.T) {
	f := start(t, nil)
	f.expect(`POST /v1/add {"key":"k","n":10}`, 200, "")
	var requests atomic.Int64
	edges := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		f.handler.ServeHTTP(w, r)
		if requests.Add(1) == 2 {
			panic(http.ErrAbortHandler)
		}
	}))
	defer edges.Close()
	for range 2 {
		r, _ := http.NewRequest("GET", edges.URL+"/v1/gate?op=debit&key=k", nil)
		r.Header.Set("X-Forwarded-Method", "GET")
		if response, err := edges.Client().Do(r); err == nil {
			io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
	}
	f.expect("GET /v1/get?key=k", 200, `"value":8`)
	if f.expect("GET /v1/gate?op=debit&key=k&keep_alive=true", 200, "", "X-Forwarded-Method: GET").Get("Connection") != "" {
		t.Error("a connection that was to be kept is closed")
	}
}

func TestTheGateTakesAKeyFromTheHost(t *testing.T) {
	f := start(t, nil)
	f.expect(`POST /v1/add {"key":"site:example.com","n":1}`, 200, "")
	f.expect("GET /v1/gate?op=debit&key=site:&header=host", 200, "")
}
