package web

import "testing"

func (f *fixture) spendUnderAPlan() {
	const sources = `"key":"promo","then":[{"key":"acme","plan":"pro"},{"key":"paid"}]`
	f.expect(`GET /v1/plan?name=pro`, 200, `{"found":false}`)
	f.expect(`POST /v1/plan {"name":"pro","allowance":100,"every":"day","zone":"Asia/Tokyo","overdraft":5,"alerts":[90,50]}`, 200, `{}`)
	f.expect(`GET /v1/plan?name=pro`, 200, `{"alerts":[50,90],"allowance":100,"every":"day","name":"pro","overdraft":5,"prefix":"","zone":"Asia/Tokyo"}`)
	f.expect(`POST /v1/add {"key":"promo","n":10}`, 200, `{}`)
	for range 2 {
		f.expect(`POST /v1/spend {"n":30,`+sources+`}`, 200,
			`{"amount":30,"available":85,"granted":true,"renews_after_ms":53990000,"shares":[10,20,0]}`, "Idempotency-Key: first")
	}
	f.expect(`POST /v1/all {"checks":[{"op":"spend","n":86,`+sources+`},{"op":"debit","key":"none","n":0}]}`, 200, `{"granted":false,"replies":[{"amount":0,`)
	f.expect(`POST /v1/hold {"name":"s","ttl_ms":1000,"checks":[{"op":"spend","n":999,"up_to":true,`+sources+`}]}`, 200, `"shares":[0,80,5]`)
	f.expect(`POST /v1/close {"name":"s","checks":[{"op":"spend","n":82,`+sources+`}]}`, 200, `"shares":[0,80,2]`)
	const row = `"rows":[{"key":"acme","start_ms":1798729200000,"end_ms":1798815600000,"closed":false,"used":112,"allowance":100,"balance":0,"others":12}]`
	f.expect(`GET /v1/books?prefix=a`, 200, `{"cursor":"0",`+row)
	f.expect(`GET /v1/books?at_ms=1798815600000`, 200, `"rows":[]`)
	f.expect(`GET /v1/books?key=acme`, 200, `{"cursor":"0",`+row)
	f.expect(`GET /v1/books?key=a`, 200, `"rows":[]`)
	f.expect(`GET /v1/books?key=acme&prefix=a`, 400, `leave out`)
	f.expect(`GET /v1/inspect?key=acme`, 200, `"kind":"books","periods":`+row[len(`"rows":`):])
	f.expect(`GET /v1/top`, 200, row)
	f.expect(`DELETE /v1/plan?name=pro`, 200, `{"found":true}`)
	f.expect(`POST /v1/spend {"n":1,`+sources+`}`, 400, `no plan is named 'pro'`)
}

func TestABadFieldOfAPlanOrASpendIsNamed(t *testing.T) {
	f := start(t, nil)
	for request, complaint := range map[string]string{
		`POST /v1/spend {"key":"k"}`:                                  `\"n\" is required`,
		`POST /v1/spend {"key":"k","n":null}`:                         `\"n\" must be`,
		`POST /v1/spend {"key":"k","n":1,"plan":""}`:                  `a plan must be given as`,
		`POST /v1/spend {"key":"k","n":1,"overdraft":5}`:              `\"overdraft\" is not a field`,
		`POST /v1/spend {"key":"k","n":1,"then":["b"]}`:               `\"then\" must be a list of objects`,
		`POST /v1/spend {"key":"k","n":1,"then":[null]}`:              `\"key\" is required`,
		`POST /v1/plan {"allowance":1}`:                               `\"name\" is required`,
		`POST /v1/plan {"name":"p","every":"year"}`:                   `\"every\" must be`,
		`POST /v1/plan {"name":"p","every":"day","period_ms":5}`:      `takes no period`,
		`POST /v1/plan {"name":"p","zone":"../../etc/passwd"}`:        `is unknown`,
		`POST /v1/plan {"name":"p","from":32}`:                        `from must be a day of the month`,
		`POST /v1/plan {"name":"p","alerts":[256]}`:                   `an alert must be`,
		`POST /v1/close {"name":"s","checks":[{"op":"spend","n":1}]}`: `check 1: \"key\" is required`,
		`GET /v1/books?cursor=x`:                                      `\"cursor\" must be`,
		`GET /v1/books?at_ms=-1`:                                      `\"at_ms\" must not be negative`,
		`GET /v1/top?n=1001`:                                          `n must be 1 to 1000`,
	} {
		f.expect(request, 400, complaint)
	}
	f.expect(`GET /v1/plan?name=p`, 200, `{"found":false}`)
}
