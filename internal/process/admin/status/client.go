package status

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

// Client calls the --http port of a replica or an edge. The zero value uses
// no TLS and no credential.
type Client struct {
	// Authorization is sent as the header of that name.
	Authorization string
	secure        *http.Client
}

// plain ignores proxy settings, which are meant for the world outside.
var plain = &http.Client{Transport: &http.Transport{IdleConnTimeout: timeouts.HTTPClientIdle}}

// NewClient returns a client that uses TLS, unless config is nil.
func NewClient(config *tls.Config) Client {
	if config == nil {
		return Client{}
	}
	return Client{secure: &http.Client{Transport: &http.Transport{TLSClientConfig: config, IdleConnTimeout: timeouts.HTTPClientIdle}}}
}

// answerError is an answer other than 200.
type answerError struct {
	addr   string
	code   int
	reason string
}

func (e *answerError) Error() string {
	return fmt.Sprintf("%s answers %d %s: %s", e.addr, e.code, http.StatusText(e.code), e.reason)
}

// Do makes a request and returns the body, for the caller to close. Any answer
// but 200 is an error.
func (c Client) Do(ctx context.Context, method, addr, path string) (io.ReadCloser, error) {
	client, scheme := plain, "http://"
	if c.secure != nil {
		client, scheme = c.secure, "https://"
	}
	request, err := http.NewRequestWithContext(ctx, method, scheme+addr+path, nil)
	if err != nil {
		return nil, err
	}
	if c.Authorization != "" {
		request.Header.Set("Authorization", c.Authorization)
	}
	response, err := client.Do(request)
	if wordy, ok := errors.AsType[*url.Error](err); ok {
		return nil, wordy.Err
	} else if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 2000))
		return nil, &answerError{addr, response.StatusCode, strings.TrimSpace(string(reason))}
	}
	return response.Body, nil
}

func (c Client) getJSON(ctx context.Context, addr, path string, into any) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.HTTPResponse)
	defer cancel()
	body, err := c.Do(ctx, http.MethodGet, addr, path)
	if err != nil {
		return err
	}
	defer body.Close()
	return json.NewDecoder(body).Decode(into)
}

// Replica asks a replica about itself.
func (c Client) Replica(ctx context.Context, addr string) (s replica.Status, err error) {
	err = c.getJSON(ctx, addr, "/status/self", &s)
	return s, err
}

// View asks a replica or an edge for its picture of the cluster, with some
// seconds of samples.
func (c Client) View(ctx context.Context, addr string, seconds int) (v View, err error) {
	err = c.getJSON(ctx, addr, fmt.Sprint("/status?seconds=", seconds), &v)
	return v, err
}

// Gather asks every replica at once for its report, with some seconds of samples.
func (c Client) Gather(ctx context.Context, addrs []string, seconds int) []Answer {
	answers, _ := c.gather(ctx, addrs, seconds, timeouts.StatusFirstAnswer)
	return answers
}

// gather waits so long for a first report, and then briefly for the rest. It returns that whole time, for asking others that are as far away.
func (c Client) gather(ctx context.Context, addrs []string, seconds int, firstWithin time.Duration) (answers []Answer, patience time.Duration) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	began, limit := time.Now(), time.AfterFunc(firstWithin, func() { cancel(context.DeadlineExceeded) })
	defer limit.Stop()
	answered := sync.OnceFunc(func() {
		patience = time.Since(began) + timeouts.StatusGather
		limit.Reset(timeouts.StatusGather)
	})
	answers = make([]Answer, len(addrs))
	var asking sync.WaitGroup
	for i, addr := range addrs {
		asking.Go(func() {
			a := Answer{HTTP: addr, Report: new(Report)}
			if a.Err = c.getJSON(ctx, addr, fmt.Sprint("/status/self?seconds=", seconds), a.Report); a.Err != nil {
				a.Report = nil
			} else {
				answered()
			}
			answers[i] = a
		})
	}
	asking.Wait()
	return answers, patience
}
