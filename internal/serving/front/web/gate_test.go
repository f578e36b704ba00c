package web

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

func TestTheGateSaysWhenABucketsNextTokenComes(t *testing.T) {
	f := start(t, nil)
	for query, want := range map[string]string{
		"key=a&n=60": "r=0;t=1;a=0;w=1", "key=b&n=30": "r=30;t=1;a=30;w=1", "key=c&n=0": "r=60;t=0;a=60;w=0", "key=d&n=500&burst=600": "r=100;t=1;a=100;w=1", "key=e&n=60&op=window": "r=0;t=50;a=0;w=50",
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

func TestTheGateHashesSecretsAndLongValues(t *testing.T) {
	const limit = "limit=2&period_ms=60000&"
	long := strings.Repeat("e", 700)
	for _, c := range []struct {
		query, header, value string
		isHashed             bool
	}{
		{limit, "X-Api-Key", "ann", true},
		{limit, "cookie", "id=ann", true},
		{limit, "X-Token", long, true},
		{limit, "X-Customer", "ann", false},
		{limit, "X-Customer", long, true},
		{limit, "X-Customer", "#hann", true},
		{limit + "hash=true&", "X-Customer", "ann", true},
		{limit + "hash=false&", "X-Api-Key", "ann", false},
		{"op=debit&", "X-Api-Key", "ann", false},
		{"op=debit&hash=true&", "X-Api-Key", "ann", true},
		{"op=debit&", "X-Api-Key", long, true},
	} {
		f, key := start(t, nil), "api:"+c.value
		if c.isHashed {
			key = fmt.Sprintf("api:#h%x", sha256.Sum256([]byte(c.value)))
		}
		if strings.Contains(c.query, "debit") {
			f.expect(`POST /v1/add {"key":"`+key+`","n":2}`, 200, "")
		}
		gate := "GET /v1/gate?" + c.query + "key=api:&header=" + c.header
		for _, status := range []int{200, 200, 429} {
			f.expect(gate, status, "granted", c.header+": "+c.value)
		}
		f.expect(`POST /v1/delete {"key":"`+key+`"}`, 200, "true")
	}
	start(t, nil).expect("GET /v1/gate?op=debit&key=k&hash=yes", 400, "true or false")
}

func TestTheGatesNumbersFitInAStructuredField(t *testing.T) {
	got := start(t, nil).expect("GET /v1/gate?op=window&key=k&limit=9223372036854775807&period_ms=60000", 200, "")
	const most = "999999999999999"
	if !strings.Contains(got.Get("RateLimit"), ";a="+most+";") || !strings.Contains(got.Get("RateLimit-Policy"), ";q="+most+";") {
		t.Errorf("got %v", got)
	}
}

func TestTheGateHashesALongLevelOfAnAccount(t *testing.T) {
	long := strings.Repeat("ann", 20) + "@example.com"
	hashed := fmt.Sprintf("#h%x", sha256.Sum256([]byte(long)))[:64]
	for _, c := range []struct{ start, value, want string }{
		{"acme/", "ann", "acme/ann"},
		{"acme/", long, "acme/" + hashed},
		{"", "acme/" + long + "/key", "acme/" + hashed + "/key"},
		{"acme/user:", long, "acme/user:" + hashed[:59]},
	} {
		if got := gatePathOf(c.start, c.value, false); got != c.want {
			t.Errorf("%q and %q give %q", c.start, c.value, got)
		}
	}
	if gatePathOf("acme/", hashed, false) == "acme/"+hashed {
		t.Error("a name passes for the hash of another")
	}
	f := start(t, nil)
	f.expect(`POST /v1/account?path=acme {"allowance":1000}`, 200, "")
	f.expect("GET /v1/gate?op=charge&path=acme/&header=X-User&cost=1", 200, "true", "X-User: "+long)
}
