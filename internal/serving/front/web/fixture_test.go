package web

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
)

// fixture is the API over a state machine in memory, whose clock stands ten
// seconds into a minute. It holds every exchange to the OpenAPI file it serves.
type fixture struct {
	t       *testing.T
	handler http.Handler
	spec    *openapi3.T
	used    map[string]bool // the paths that have answered 200
}

func start(t *testing.T, users *auth.Users) *fixture {
	now := func() time.Time { return time.Date(2027, 1, 1, 0, 0, 10, 0, time.UTC) }
	store := submittest.New(submittest.Options{Now: now})
	return startWith(t, Config{Backend: store, Browser: store, Users: users})
}

func startWith(t *testing.T, config Config) *fixture {
	f := &fixture{t: t, handler: New(config), used: map[string]bool{"/v1/openapi.yaml": true}}
	served := httptest.NewRecorder()
	f.handler.ServeHTTP(served, httptest.NewRequest("GET", "/v1/openapi.yaml", nil))
	var err error
	if f.spec, err = openapi3.NewLoader().LoadFromData(served.Body.Bytes()); err == nil {
		err = f.spec.Validate(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	return f
}

// expect sends "METHOD target [body]" with headers as "Name: value", and wants
// the status and a part of the body.
func (f *fixture) expect(request string, status int, part string, headers ...string) http.Header {
	f.t.Helper()
	response := httptest.NewRecorder()
	f.handler.ServeHTTP(response, makeRequest(request, headers))
	if response.Code != status || !strings.Contains(response.Body.String(), part) {
		f.t.Errorf("%.200s\ngot  %d %swant %d %s", request, response.Code, response.Body, status, part)
	}
	if err := f.conforms(makeRequest(request, headers), response); err != nil {
		f.t.Errorf("%.200s departs from openapi.yaml: %v", request, err)
	}
	return response.Header()
}

func makeRequest(text string, headers []string) *http.Request {
	method, rest, _ := strings.Cut(text, " ")
	target, body, _ := strings.Cut(rest, " ")
	r := httptest.NewRequest(method, target, strings.NewReader(body))
	r.Header.Set("Content-Type", "application/json")
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		r.Header.Add(name, value)
	}
	return r
}

// conforms checks the response, and the request too if it was accepted.
func (f *fixture) conforms(r *http.Request, response *httptest.ResponseRecorder) error {
	input := f.input(r)
	if response.Code == http.StatusOK {
		f.used[r.URL.Path] = true
		if err := openapi3filter.ValidateRequest(r.Context(), input); err != nil {
			return err
		}
	}
	return openapi3filter.ValidateResponse(r.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input,
		Status:                 response.Code,
		Header:                 response.Header(),
		Body:                   io.NopCloser(response.Body),
	})
}

func (f *fixture) input(r *http.Request) *openapi3filter.RequestValidationInput {
	path := f.spec.Paths.Find(r.URL.Path)
	return &openapi3filter.RequestValidationInput{
		Request: r,
		Route:   &routers.Route{Spec: f.spec, PathItem: path, Operation: path.GetOperation(r.Method)},
		Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc},
	}
}
