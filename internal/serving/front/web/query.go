package web

import (
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// checkRequest refuses a request with a part that would be passed over. A listing
// whose prefix is misspelt, say, would answer for every customer.
func checkRequest(r *http.Request, parameters []string) error {
	for _, name := range []string{deadlineHeader, "Idempotency-Ttl-Ms"} {
		if len(r.Header[name]) > 1 {
			return badRequest("send the header %s only once", name)
		}
	}
	if parameters == nil {
		if r.URL.RawQuery != "" {
			return badRequest("this request takes its arguments in the body, and no query")
		}
		return nil
	}
	query, err := parseQuery(r)
	for name := range query {
		if !slices.Contains(parameters, name) {
			return badRequest("there is no parameter %.40q here, only: %s", name, strings.Join(parameters, ", "))
		}
	}
	if r.ContentLength != 0 && r.Method != http.MethodPost {
		if _, end := io.CopyN(io.Discard, r.Body, 1); end != io.EOF {
			return badRequest("this request takes its arguments in the query, and no body")
		}
	}
	return err
}

func parseQuery(r *http.Request) (url.Values, error) {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, badRequest("the query is malformed: %v", err)
	}
	for name, values := range query {
		if len(values) > 1 {
			return nil, badRequest("give the parameter %.40q only once", name)
		}
	}
	return query, nil
}
