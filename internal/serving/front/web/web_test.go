package web

import (
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3filter"

	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestEveryEndpoint(t *testing.T) {
	f := start(t, nil)
	f.expect(`GET /v1/get?key=b`, 200, `{"found":false,"value":0}`)
	f.expect(`POST /v1/set {"key":"b","value":60}`, 200, `{}`)
	f.expect(`POST /v1/add {"key":"b","n":40}`, 200, `{}`)
	f.expect(`POST /v1/debit {"key":"b","n":30}`, 200, `{"balance":70,"granted":true}`)
	f.expect(`POST /v1/debit {"key":"b","n":71}`, 200, `{"balance":70,"granted":false}`)
	f.expect(`POST /v1/reserve {"key":"b","hold":"h","n":50,"ttl_ms":1000}`, 200, `{"balance":20,"granted":true}`)
	f.expect(`POST /v1/settle {"key":"b","hold":"h","actual":10}`, 200, `{"balance":60,"found":true}`)
	f.expect(`POST /v1/take {"key":"t","n":2,"limit":6,"period_ms":60000,"burst":3}`, 200,
		`{"granted":true,"remaining":1,"reset_after_ms":20000,"retry_after_ms":0}`)
	f.expect(`POST /v1/window {"key":"w","n":2,"limit":3,"period_ms":60000}`, 200,
		`{"granted":true,"remaining":1,"reset_after_ms":50000,"retry_after_ms":0}`)
	f.expect(`POST /v1/slide {"key":"s","n":2,"limit":3,"period_ms":16000}`, 200,
		`{"granted":true,"remaining":1,"reset_after_ms":17000,"retry_after_ms":0}`)
	f.expect(`POST /v1/all {"checks":[{"op":"debit","key":"b","n":1},{"op":"window","key":"w","n":2,"limit":3,"period_ms":60000}]}`, 200,
		`{"granted":false,"replies":[{"balance":60,"granted":true},{"granted":false,"remaining":1,"reset_after_ms":50000,"retry_after_ms":50000}]}`)
	f.expect(`POST /v1/all {"checks":[{"op":"reserve","key":"b","hold":"i","n":1,"ttl_ms":9},{"op":"take","key":"u","n":1,"limit":1,"period_ms":9}]}`, 200,
		`{"granted":true,"replies":[{"balance":59,`)
	f.expect(`GET /v1/gate?op=debit&key=b`, 200, `{"granted":true}`)
	f.expect(`POST /v1/add {"key":"b","n":9223372036854775807}`, 200, `{}`)
	f.expect(`GET /v1/get?key=b`, 200, `{"found":true,"value":9223372036854775865}`)
	f.expect(`GET /v1/inspect?key=b`, 200,
		`{"balance":9223372036854775865,"held":1,"holds":[{"amount":1,"count":1,"ttl_ms":9}],"kind":"counter","more_holds":false,"ttl_ms":-1}`)
	f.expect(`GET /v1/inspect?key=t&limit=6&period_ms=60000&burst=3`, 200, `{"kind":"bucket","remaining":1,"ttl_ms":20000}`)
	f.expect(`GET /v1/inspect?key=w`, 200, `{"kind":"window","ttl_ms":50000,"used":2}`)
	f.expect(`POST /v1/set {"key":"m","value":60}`, 200, `{}`)
	f.expect(`POST /v1/hold {"name":"r","ttl_ms":1000,"checks":[{"op":"debit","key":"m","n":50},{"op":"window","key":"x","n":5,"limit":9,"period_ms":60000}]}`, 200,
		`{"granted":true,"replies":[{"balance":10,"granted":true},{"granted":true,"remaining":4,`)
	for range 2 {
		f.expect(`POST /v1/close {"name":"r","keep_ms":60000,"checks":[{"op":"debit","key":"m","n":20},{"op":"window","key":"x","n":2,"limit":9,"period_ms":60000}]}`, 200,
			`{"found":true,"replies":[{"balance":40,"granted":true},{"granted":true,"remaining":7,`)
	}
	f.expect(`POST /v1/debit {"key":"w","n":1}`, 409, `"WRONGTYPE"`)
	f.expect(`POST /v1/delete {"key":"w"}`, 200, `{"found":true}`)
	f.expect(`POST /v1/delete {"key":"w"}`, 200, `{"found":false}`)
	f.spendUnderAPlan()
	f.meterAnAccount()
	f.expect(`GET /v1/events?prefix=b&only=budgets&count=1`, 200, `"key":"b","kind":"refused","left":70,`)
	f.expect(`GET /v1/events?cursor=now`, 200, `"dropped":false,"events":[],"more":false}`)
	f.expect(`GET /v1/events?cursor=5`, 400, `the cursor must be`)

	for path := range f.spec.Paths.Map() {
		if !f.used[path] {
			t.Errorf("%s is described, but not tested", path)
		}
	}
	for name := range operations {
		if !f.used["/v1/"+name] {
			t.Errorf("%s is served, but not tested", name)
		}
	}
}

func TestBadInputIsRefusedByHandlerAndDescriptionAlike(t *testing.T) {
	f := start(t, nil)
	for request, want := range map[string]string{
		`POST /v1/debit {"key":"b"}`:                                        `is required`,
		`POST /v1/debit {"key":"b","n":null}`:                               `64-bit integer`,
		`POST /v1/debit {"key":"b","n":1.5}`:                                `64-bit integer`,
		`POST /v1/debit {"key":"b","n":-1}`:                                 `must not be negative`,
		`POST /v1/debit {"key":7,"n":1}`:                                    `must be a string`,
		`POST /v1/debit {"key":"","n":1}`:                                   `a key must be`,
		`POST /v1/debit {"key":"b","n":1,"limit":1}`:                        `is not a field`,
		`POST /v1/debit {"key":"b","n":1,"":1}`:                             `is not a field`,
		`POST /v1/debit [1]`:                                                `one JSON object`,
		`POST /v1/take {"key":"t","n":1,"limit":1,"period_ms":1,"burst":0}`: `at least 1`,
		`POST /v1/hold {"name":"r","checks":[]}`:                            `ttl_ms\" is required`,
		`POST /v1/hold {"name":"r","ttl_ms":1,"checks":[]}`:                 `1 to 64 checks`,
		`POST /v1/close {"name":"r","ttl_ms":1,"checks":[]}`:                `is not a field`,
		`POST /v1/close {"name":"r","keep_ms":1,"checks":[]}`:               `keep_ms must be 30000`,
		`POST /v1/close {"name":"r","checks":[{"op":"add"}]}`:               `check 1: `,
		`POST /v1/close {"name":"r","checks":[{"op":"debit","key":"b"}]}`:   `check 1: \"n\" is required`,
		`POST /v1/all {"checks":[]}`:                                        `1 to 64 checks`,
		`POST /v1/all {"checks":[{"key":"b","n":1}]}`:                       `must be debit`,
		`POST /v1/all {"checks":[{"op":"add","key":"b","n":1}]}`:            `not allowed inside`,
		`POST /v1/debit {"key":"` + strings.Repeat("k", maxBodyBytes):       `at most`,
		`GET /v1/inspect?key=b&limit=0&period_ms=1`:                         `at least 1`,
		`GET /v1/get`:                                 `a key must be`,
		`GET /v1/gate?op=add&key=b`:                   `must be take`,
		`GET /v1/gate?op=debit&key=b&refuse_with=200`: `429 or 403`,
	} {
		f.expect(request, 400, want)
		if openapi3filter.ValidateRequest(t.Context(), f.input(makeRequest(request, nil))) == nil {
			t.Errorf("openapi.yaml allows %.200s", request)
		}
	}
}

func as(name string) string { return "Authorization: " + authtest.Bearer(name) }

func TestIdempotencyKey(t *testing.T) {
	f := start(t, authtest.Users(t))
	const debit, key = `POST /v1/debit {"key":"shop:b","n":10}`, "Idempotency-Key: order-1"
	f.expect(`POST /v1/add {"key":"shop:b","n":100}`, 200, `{}`, as("admin"))
	f.expect(debit, 200, `"balance":90`, as("gateway"), key)
	f.expect(debit, 200, `"balance":80`, as("gateway"))
	f.expect(debit, 200, `"balance":70`, as("twin"), key)
	f.expect(`POST /v1/debit { "n": 10, "key": "shop:b" }`, 200, `"balance":90`, as("gateway"), key)
	f.expect(`POST /v1/debit {"key":"shop:b","n":11}`, 400, `"ERR"`, as("gateway"), key)
	f.expect(debit, 400, `one Idempotency-Key`, as("gateway"), "Idempotency-Key: ")
	f.expect(debit, 400, `ttl_ms must be`, as("gateway"), key, "Idempotency-TTL-Ms: 0")
	f.expect(`GET /v1/get?key=shop:b`, 200, `"value":70`, as("reader"))
}

func TestStrangersAreRefused(t *testing.T) {
	f := start(t, authtest.Users(t))
	f.expect(`POST /v1/add {"key":"shop:b","n":100}`, 200, `{}`, as("admin"))
	spends := []string{
		`POST /v1/debit {"key":"shop:b","n":1}`,
		`POST /v1/take {"key":"shop:t","n":1,"limit":1,"period_ms":1}`,
		`POST /v1/window {"key":"shop:w","n":1,"limit":1,"period_ms":1}`,
		`POST /v1/slide {"key":"shop:s","n":1,"limit":1,"period_ms":1}`,
		`POST /v1/reserve {"key":"shop:b","hold":"h","n":1,"ttl_ms":1}`,
		`POST /v1/settle {"key":"shop:b","hold":"h","actual":1}`,
		`POST /v1/all {"checks":[{"op":"debit","key":"shop:b","n":1},{"op":"debit","key":"shop:c","n":0}]}`,
		`GET /v1/gate?op=debit&key=shop:b`,
	}
	administers := []string{
		`POST /v1/add {"key":"shop:b","n":1}`,
		`POST /v1/set {"key":"shop:b","value":1}`,
		`POST /v1/delete {"key":"shop:b"}`,
	}
	for _, request := range slices.Concat(spends, administers, []string{`GET /v1/get?key=shop:b`, `GET /v1/inspect?key=shop:b`}) {
		f.expect(request, 401, `"NOAUTH"`)
		f.expect(request, 401, `"NOAUTH"`, as("admin")+"x")
		f.expect(request, 401, `"NOAUTH"`, as("nobody"))
		last := strings.LastIndex(request, "shop:")
		f.expect(request[:last]+"bank"+request[last+len("shop"):], 403, `"NOPERM"`, as("gateway"))
	}
	for _, request := range spends {
		f.expect(request, 403, `"NOPERM"`, as("reader"))
	}
	for _, request := range administers {
		f.expect(request, 403, `"NOPERM"`, as("gateway"))
	}
	f.expect(`GET /v1/get?key=shop:b`, 200, `"value":100`, as("reader"))
	f.expect(`GET /v1/inspect?key=shop:b`, 200, `"balance":100`, as("reader"))
	for _, request := range spends {
		f.expect(request, 200, `true`, as("gateway"))
	}
}

func TestAnotherSitesPageCannotPost(t *testing.T) {
	start(t, nil).expect(`POST /v1/delete {"key":"b"}`, 403, `"NOPERM"`, "Sec-Fetch-Site: cross-site")
}

func TestGate(t *testing.T) {
	f := start(t, authtest.Users(t))
	const gate = `GET /v1/gate?key=shop:api:&header=X-Api-Key&limit=2&period_ms=60000`
	ann := []string{"Tallyhouse-" + as("gateway"), "Authorization: Bearer Ann's own", "X-Api-Key: ann", "Idempotency-Key: again"}
	for _, want := range []struct {
		query             string
		status            int
		limit, retryAfter string
	}{
		{"", 200, `"default";r=1;t=30;a=1;w=30`, ""},
		{"", 200, `"default";r=0;t=30;a=0;w=30`, ""},
		{"", 429, `"default";r=0;t=30;a=0;w=30`, "30"},
		{"&refuse_with=403", 403, `"default";r=0;t=30;a=0;w=30`, "30"},
		{"&n=3", 429, `"default";r=0;t=30;a=0;w=30`, ""},
	} {
		got := f.expect(gate+want.query, want.status, `"granted"`, ann...)
		if got.Get("RateLimit") != want.limit || got.Get("Retry-After") != want.retryAfter || got.Get("RateLimit-Policy") != `"default";q=2;w=60` {
			t.Errorf("got %v, want %+v", got, want)
		}
	}
	f.expect(gate, 200, `true`, as("gateway"), "X-Api-Key: bob")
	f.expect(gate, 400, `needs the header X-Api-Key`, as("gateway"))
	f.expect(gate+"&limt=3", 400, `is not a field`, ann...)
}

// failing answers every command with one error.
type failing struct {
	submit.Backend
	code    command.Code
	deliver func(submit.Pack)
}

func (b failing) Open(deliver func(submit.Pack)) submit.Source {
	return failing{code: b.code, deliver: deliver}
}
func (b failing) Overloaded(time.Duration) bool { return false }

func (b failing) Close() {}

func (b failing) Submit(submit.Pack, submit.Terms) {
	b.deliver(submit.Pack(nil).Append(0, command.AppendError(nil, b.code, "planted")))
}

func TestOnlyWhatDidNotRunInvitesARetry(t *testing.T) {
	for code, status := range map[command.Code]int{
		command.CodeTryAgain: 503, command.CodeLoading: 503, command.CodeClusterDown: 503,
		command.CodeUnknown: 504, command.CodeSessionExpired: 504, command.CodeOOM: 507,
	} {
		f := startWith(t, Config{Backend: failing{code: code}})
		header := f.expect(`POST /v1/debit {"key":"b","n":1}`, status, code.String())
		if (header.Get("Retry-After") != "") != (status == 503) {
			t.Errorf("%v came with Retry-After %q", code, header.Get("Retry-After"))
		}
	}
}

// timing notes how long the caller of the last command would wait.
type timing struct {
	failing
	timeout *atomic.Int64
}

func (b timing) Open(deliver func(submit.Pack)) submit.Source {
	b.deliver = deliver
	return b
}

func (b timing) Submit(commands submit.Pack, terms submit.Terms) {
	b.timeout.Store(int64(terms.Timeout))
	b.failing.Submit(commands, terms)
}

func TestAHeaderNamesTheDeadlineExceptAtTheGate(t *testing.T) {
	var timeout atomic.Int64
	api := New(Config{Backend: timing{failing{code: command.CodeTryAgain}, &timeout}})
	for _, c := range []struct {
		path, ms string
		status   int
		named    bool
	}{
		{"/v1/get?key=k", "50000", 503, true}, {"/v1/get?key=k", "", 503, false}, {"/v1/get?key=k", "0", 400, false},
		{"/v1/gate?key=k&limit=1&period_ms=1000", "50000", 503, false},
	} {
		timeout.Store(0)
		request, response := httptest.NewRequest("GET", c.path, nil), httptest.NewRecorder()
		request.Header.Set(deadlineHeader, c.ms)
		if api.ServeHTTP(response, request); response.Code != c.status || (timeout.Load() > 0) != c.named {
			t.Errorf("%+v: %d %s, with a timeout of %d ns", c, response.Code, response.Body, timeout.Load())
		}
	}
}
