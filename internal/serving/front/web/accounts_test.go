package web

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
)

func (f *fixture) meterAnAccount() {
	f.expect(`POST /v1/tier?name=pro {"allowance":100,"requests/minute":"6","calls":5}`, 200, `{}`)
	f.expect(`POST /v1/tier?name=pro {"calls":null}`, 200, `{}`)
	f.expect(`GET /v1/tier?name=pro`, 200, `{"found":true,"options":{"allowance":"100","requests/minute":"6"}}`)
	f.expect(`GET /v1/tier?name=none`, 200, `{"found":false}`)
	f.expect(`GET /v1/tiers`, 200, `{"names":["pro"]}`)
	f.expect(`GET /v1/account?path=acme`, 200, `{"found":false}`)
	f.expect(`POST /v1/account?path=acme {"tier":"pro","every":"month"}`, 200, `{}`)
	for _, applied := range []string{"true", "false"} {
		f.expect(`POST /v1/grant {"customer":"acme","id":"p1","n":5,"expires_ms":1798761700000}`, 200, `{"applied":`+applied+`}`)
	}
	f.expect(`POST /v1/begin {"path":"acme/k","id":"a","cost":60,"tokens":30}`, 200,
		`{"available":45,"granted":true,"level":0,"limit":"","requests":{"remaining":5,"reset_after_ms":10000,"size":6},"retry_after_ms":0}`)
	f.expect(`POST /v1/charge {"path":"acme/k","id":"b","cost":50}`, 200, `"granted":false,"level":1,"limit":"money"`)
	f.expect(`GET /v1/account?path=acme`, 200, `"promotions":[{"expires_ms":1798761700000,"left":5}],"refusals":[{"count":1,"first_ms":1798761610000,`)
	f.expect(`POST /v1/end {"path":"acme/k","id":"c","if_open":true,"cost":9}`, 200, `{"charged":false,"found":false}`)
	f.expect(`POST /v1/end {"path":"acme/k","id":"a","cost":110}`, 200, `{"charged":true,"found":true}`)
	f.expect(`POST /v1/end {"path":"acme/k","id":"d","units":1}`, 200, `{"charged":true,"found":false}`)
	f.expect(`POST /v1/refund {"customer":"acme","id":"r1","n":2}`, 200, `{"applied":true}`)
	f.expect(`POST /v1/account?path=acme {"from":60000,"suspended":true}`, 200, `{}`)
	f.expect(`GET /v1/account?path=acme`, 200, `"statements":[{"end":1798761610000,"number":1,`)
	f.expect(`GET /v1/account?path=acme/k`, 200, `{"account":{"calls":0,"left":{},"options":{},"tier":"","used":{`)
	f.expect(`GET /v1/accounts?prefix=acme/k/`, 200, `{"cursor":"0","paths":["acme/k"]}`)
	f.expect(`GET /v1/accounts?customers=true`, 200, `{"cursor":"0","paths":["acme"]}`)
	f.expect(`GET /v1/accounts?spent=1`, 200, `"paths":[]`)
	f.expect(`GET /v1/accounts?below=101`, 200, `"paths":["acme"]`)
	f.expect(`DELETE /v1/account?path=acme`, 200, `{"found":true}`)
}

func TestATryOutsideItsWindowGetsTheTime(t *testing.T) {
	f := start(t, nil)
	f.expect(`POST /v1/account?path=a&within=0,4000000000000 {}`, 200, `{}`)
	for _, request := range []string{
		`POST /v1/charge?within=0,1 {"path":"a"}`, `POST /v1/refund?within=0,1 {"customer":"a","id":"x","n":0}`,
		`POST /v1/account?path=a&within=0,1 {}`, `DELETE /v1/account?path=a&within=0,1`, `POST /v1/tier?name=t&within=0,1 {}`,
	} {
		f.expect(request, 412, `{"error":"ERR","message":"late: the time is 1798761610000","time_ms":1798761610000}`)
	}
	for _, window := range []string{"", "5", "5,5", "x,5", "0,1,2"} {
		f.expect(`POST /v1/charge?within=`+window+` {"path":"a"}`, 400, `a comma and a later time`)
	}
}

func TestTotalsAreExactBeyondAFloat(t *testing.T) {
	f := start(t, nil)
	f.expect(`POST /v1/account?path=a {}`, 200, `{}`)
	for i := range 11 {
		f.expect(fmt.Sprintf(`POST /v1/grant {"customer":"a","id":"%d","n":999999999999999}`, i), 200, `true`)
	}
	f.expect(`GET /v1/account?path=a`, 200, `"balance":10999999999999989,`)
}

func TestBadInputToAccountsIsNamedAndChangesNothing(t *testing.T) {
	f := start(t, nil)
	f.expect(`POST /v1/account?path=a {}`, 200, `{}`)
	for request, complaint := range map[string]string{
		`POST /v1/charge {}`:                                             `\"path\" is required`,
		`POST /v1/charge {"path":"a","id":""}`:                           `must not be empty`,
		`POST /v1/charge {"path":"a","id":null}`:                         `must not be empty`,
		`POST /v1/charge {"path":"a","token":1}`:                         `\"token\" is not a field`,
		`POST /v1/charge {"path":"a","requests":1}`:                      `is not a field`,
		`POST /v1/charge {"path":"a","cost":1.5}`:                        `64-bit integer`,
		`POST /v1/charge {"path":"a","cost":-1}`:                         `cost must be`,
		`POST /v1/charge {"path":"a","cost":5,"cost":0}`:                 `given twice`,
		`POST /v1/account?path=a {"calls":1,"calls":2}`:                  `given twice`,
		`POST /v1/charge {"path":"a/"}`:                                  `a path has`,
		`POST /v1/charge {"path":"a/\ud83d"}`:                            `valid Unicode`,
		`POST /v1/begin {"path":"a"}`:                                    `\"id\" is required`,
		`POST /v1/begin {"path":"a","id":"x","if_open":true}`:            `is not a field`,
		`POST /v1/end {"path":"b","id":"x"}`:                             `customer`,
		`POST /v1/grant {"customer":"a","id":"x"}`:                       `\"n\" is required`,
		`POST /v1/grant {"customer":"a/b","id":"x","n":1}`:               `only a customer`,
		`POST /v1/refund {"customer":"a","id":"x","n":0,"expires_ms":1}`: `is not a field`,
		`POST /v1/account {}`:                                            `a path has`,
		`POST /v1/account?path=%ff {}`:                                   `valid Unicode`,
		`POST /v1/account?path=a&tier=x {}`:                              `no parameter`,
		`POST /v1/account?path=a {"calls":1,"Calls":2}`:                  `given twice`,
		`POST /v1/account?path=a {"calls":1e3}`:                          `whole number`,
		`POST /v1/account?path=a {"calls":[1]}`:                          `must be a number, a string`,
		`POST /v1/account?path=a {"calls":false}`:                        `must be a number, a string`,
		`POST /v1/account?path=a {"calls":1,"tier":"none"}`:              `no tier`,
		`POST /v1/tier?name=t {"suspended":true}`:                        `a tier cannot have`,
		`GET /v1/plan?name=@`:                                            `a plan's name`,
		`POST /v1/plan {"name":"@t"}`:                                    `a plan's name`,
		`GET /v1/tier`:                                                   `name has 1 to`,
		`GET /v1/tiers?name=t`:                                           `no query`,
		`GET /v1/accounts?spent=101`:                                     `SPENT must be`,
		`GET /v1/accounts?spent=1&below=1`:                               `not both`,
		`GET /v1/accounts?cursor=18446744073709551615`:                   `\"cursor\" must be`,
	} {
		f.expect(request, 400, complaint)
	}
	f.expect(`POST /v1/charge {"path":"a"}`, 400, `send no Idempotency-Key`, "Idempotency-Key: k")
	f.expect(`GET /v1/account?path=a`, 200, `"options":{},`)
	f.expect(`GET /v1/account?path=a`, 200, `"used":{"cost":0,"requests":0,`)
}

func TestAnAccountsHeadersFollowWhatRefused(t *testing.T) {
	for _, request := range []func(tokens int) string{
		func(tokens int) string { return fmt.Sprintf(`POST /v1/charge {"path":"a","tokens":%d}`, tokens) },
		func(tokens int) string { return fmt.Sprint(`GET /v1/gate?op=charge&path=a&tokens=`, tokens) },
	} {
		f := start(t, nil)
		f.expect(`POST /v1/account?path=a {"requests/minute":2,"tokens/day":5}`, 200, `{}`)
		for _, step := range []struct {
			tokens  int
			granted bool
			headers string
		}{
			{5, true, `["default";q=2] ["default";r=1;t=30;a=1;w=30] []`},
			{1, false, `[] ["default";r=0;t=86390;a=0;w=86390] [86390]`},
			{6, false, `[] ["default";r=0;a=0] []`},
			{0, true, `["default";q=2] ["default";r=0;t=60;a=0;w=60] []`},
			{0, false, `["default";q=2] ["default";r=0;t=30;a=0;w=30] [30]`},
		} {
			text, status := request(step.tokens), http.StatusOK
			if !step.granted && text[0] == 'G' {
				status = http.StatusTooManyRequests
			}
			h := f.expect(text, status, fmt.Sprint(`"granted":`, step.granted))
			if got := fmt.Sprint(h.Values("RateLimit-Policy"), h.Values("RateLimit"), h.Values("Retry-After")); got != step.headers {
				t.Errorf("%s: got %s, want %s", text, got, step.headers)
			}
		}
	}
}

func TestTheGateChargesTheAccountThatAHeaderNames(t *testing.T) {
	f := start(t, authtest.Users(t))
	f.expect(`POST /v1/account?path=shop:a {}`, 200, `{}`, as("admin"))
	const gate = "GET /v1/gate?op=charge&path="
	f.expect(gate+"shop:&header=X-Account", 200, "true", as("gateway"), "X-Account: a/lab")
	f.expect(gate+"shop:&header=X-Account&refuse_with=403", 403, `{"granted":false}`, as("gateway"), "X-Account: stranger")
	f.expect(gate+"&header=X-Account", 403, "NOPERM", as("gateway"), "X-Account: other")
	f.expect(gate+"shop:&header=X-Account", 400, "a path has", as("gateway"), "X-Account: a//")
	f.expect(gate+"shop:a&limit=5", 400, "is not a field", as("gateway"))
	f.expect(gate+"shop:a", 403, "a browser", "User-Agent: Mozilla/5.0", "Authorization: Basic Z2F0ZXdheTp0aGUtbG9uZy1zZWNyZXQtb2YtZ2F0ZXdheQ==")
	f.expect(gate+"shop:a/keys/&header=X-Api-Key", 200, "true", as("gateway"), "X-Api-Key: sk-secret")
	f.expect("GET /v1/accounts?prefix=shop:a/keys/", 200, fmt.Sprintf(`"shop:a/keys/%x"`, sha256.Sum256([]byte("sk-secret"))), as("reader"))
}

func TestAListingOverHTTPShowsOnlyTheUsersAccounts(t *testing.T) {
	f := start(t, authtest.Users(t))
	for _, path := range []string{"shop:a", "other"} {
		f.expect(`POST /v1/account?path=`+path+` {}`, 200, `{}`, as("admin"))
	}
	f.expect("GET /v1/accounts", 200, `{"cursor":"0","paths":["shop:a"]}`, as("reader"))
	f.expect("GET /v1/accounts?prefix=other", 403, `NOPERM`, as("reader"))
}
