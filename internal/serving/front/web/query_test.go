package web

import (
	"net/http/httptest"
	"strings"
	"testing"
)

func TestNoPartOfARequestIsPassedOver(t *testing.T) {
	f := start(t, nil)
	f.expect(`POST /v1/plan {"name":"pro","allowance":5,"every":"day"}`, 200, "")
	for request, part := range map[string]string{
		"GET /v1/books?prefix=acme;eu:":                 "malformed",
		"GET /v1/top?prefix=100%":                       "malformed",
		"GET /v1/events?prefix=a;b":                     "malformed",
		"GET /v1/books?prefx=acme:":                     "no parameter",
		"GET /v1/books?prefix=&prefix=acme:":            "only once",
		`GET /v1/books {"prefix":"acme:"}`:              "no body",
		"DELETE /v1/plan?name=pro&dry_run=1":            "no parameter",
		`POST /v1/add?n=1 {"key":"k","n":100}`:          "no query",
		"GET /v1/gate?key=k&limit=1&period_ms=1&key=me": "only once",
	} {
		f.expect(request, 400, part)
	}
	f.expect(`POST /v1/plan {"name":"pro","allowance":9,"every":"day"}`, 400, "Idempotency-Key", "Idempotency-Key: a")
	f.expect("DELETE /v1/plan?name=pro", 400, "Idempotency-Key", "Idempotency-Key: b")
	f.expect(`POST /v1/add {"key":"k","n":1}`, 400, "only once", "Idempotency-Key: c", "Idempotency-TTL-Ms: 1", "Idempotency-TTL-Ms: 60000")
	f.expect("GET /v1/plan?name=pro", 200, `"allowance":5`)
	f.expect("GET /v1/get?key=k", 200, `"found":false`)
}

func TestEveryParameterThatIsDescribedIsTaken(t *testing.T) {
	f := start(t, nil)
	for path, item := range f.spec.Paths.Map() {
		for method, operation := range item.Operations() {
			for _, p := range operation.Parameters {
				response := httptest.NewRecorder()
				f.handler.ServeHTTP(response, makeRequest(method+" "+path+"?"+p.Value.Name+"=1", nil))
				if p.Value.In == "query" && strings.Contains(response.Body.String(), "no parameter") {
					t.Errorf("%s %s: %s", method, path, response.Body)
				}
			}
		}
	}
}
