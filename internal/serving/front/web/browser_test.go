package web

import "testing"

func TestAWebPageCannotChargeThroughTheGate(t *testing.T) {
	f := start(t, nil)
	const debit, browser = "GET /v1/gate?op=debit&key=b", "User-Agent: Mozilla/5.0"
	f.expect(`POST /v1/add {"key":"b","n":100}`, 200, `{}`)
	for _, page := range [][]string{
		{"Sec-Fetch-Site: cross-site"},
		{"Sec-Fetch-Site: same-site"}, // another port on localhost
		{"Sec-Fetch-Site: cross-site", "Authorization: Basic b3BzOnJlbWVtYmVyZWQ="},
		{browser, "Sec-Fetch-Site: none"}, // a prefetch, or a redirect from an address that was typed
		{"Sec-Fetch-Site: none", "Sec-Purpose: prefetch;prerender"},
		{"Origin: http://evil.example"},
		{browser}, // an image, fetched over plain HTTP
	} {
		f.expect(debit, 403, "NOPERM", page...)
	}
	f.expect("GET /v1/get?key=b", 200, `"value":100`)

	for _, welcome := range [][]string{
		{"User-Agent: curl/8"},
		{browser, "Sec-Fetch-Site: cross-site", "X-Forwarded-For: 192.0.2.1"},
		{browser, "Origin: https://app.example", "Tallyhouse-Authorization: Bearer any"},
	} {
		f.expect(debit, 200, `"granted":true`, welcome...)
	}
}
