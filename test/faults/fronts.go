package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	common "github.com/envoyproxy/go-control-plane/envoy/extensions/common/ratelimit/v3"
	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/tallyhouse/tallyhouse/client"
)

// frontJobs are the clerks' work on the front ends other than RESP.
var frontJobs = []job{
	{"an HTTP request", (*clerk).post, clerkPace, nil},
	{"an Idempotency-Key", (*clerk).postOnce, 3 * clerkPace, nil},
	{"a gRPC call", (*clerk).callAsEnvoy, clerkPace, nil},
	{"a Go client's call", (*clerk).callInGo, clerkPace, nil},
}

// envoyRules make every call lower a mark by 1.
const envoyRules = `{domain: books, descriptors: [{key: mark, rate_limit: {algorithm: budget, charge: always}}]}`

// writeRules returns the edge's folder of rules, or nothing if the round needs none.
func (r *round) writeRules() (string, error) {
	if !r.Books {
		return "", nil
	}
	dir := filepath.Join(r.Dir, "rules")
	return dir, errors.Join(os.Mkdir(dir, 0o700), os.WriteFile(filepath.Join(dir, "books.yaml"), []byte(envoyRules), 0o600))
}

// fronts are clients that last all round, and connect again by themselves.
type fronts struct {
	http   *http.Transport
	grpc   *grpc.ClientConn
	native *client.Client
}

func (b *books) openFronts() (f *fronts, err error) {
	f = &fronts{http: &http.Transport{TLSClientConfig: b.tls.Clone()}}
	security := insecure.NewCredentials()
	if b.TLS {
		security = credentials.NewTLS(b.tls)
	}
	promptly := grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: clerkPace, MaxDelay: clerkPace}, MinConnectTimeout: witnessTimeout}
	if f.grpc, err = grpc.NewClient(b.processes[edge].GRPC, grpc.WithTransportCredentials(security), grpc.WithConnectParams(promptly)); err != nil {
		return nil, err
	}
	if f.native, err = b.dialInGo(b.clerk); err != nil {
		f.grpc.Close()
	}
	return f, err
}

func (r *round) dialInGo(u user) (*client.Client, error) {
	options := []client.Option{client.WithTLS(r.tls)}
	if r.Hostile {
		options = append(options, client.WithPassword(u.name, u.secret))
	}
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	return client.Dial(ctx, r.cluster.Addrs(), options...)
}

func (r *round) scheme() string {
	if r.TLS {
		return "https"
	}
	return "http"
}

func (f *fronts) close() {
	f.http.CloseIdleConnections()
	f.grpc.Close()
	f.native.Close()
}

func (u user) bearer() string { return "Bearer " + u.name + ":" + u.secret }

// patience is a short deadline now and then.
func (c *clerk) patience() time.Duration {
	if c.dice.IntN(4) == 0 {
		return c.deadline()
	}
	return c.givesUp
}

func (c *clerk) post() { c.enter(transfer{}, c.addOverHTTP(http.Header{})) }

// postOnce sends one request to any processes until two have answered it. It must count once.
func (c *clerk) postOnce() {
	const life = 30 * time.Second
	header := http.Header{"Idempotency-Key": {fmt.Sprint(c.dice.Uint64())}, "Idempotency-Ttl-Ms": {fmt.Sprint(life.Milliseconds())}}
	answers, outcome := 0, didNotRun
	for began := time.Now(); answers < 2 && time.Since(began) < life/3 && c.ctx.Err() == nil; time.Sleep(clerkPace) {
		switch f := c.addOverHTTP(header); {
		case f == ran:
			answers, outcome = answers+1, ran
		case f == mayHaveRun && answers == 0:
			c.seen["an Idempotency-Key was sent again after a lost reply"]++
			outcome = mayHaveRun
		}
	}
	c.enter(transfer{}, outcome)
}

var httpErrors = map[int]string{
	http.StatusServiceUnavailable: "-TRYAGAIN ", http.StatusGatewayTimeout: "-UNKNOWN ", http.StatusInsufficientStorage: "-OOM ",
}

func (c *clerk) addOverHTTP(header http.Header) fate {
	ctx, cancel := context.WithTimeout(c.round.ctx, c.givesUp)
	defer cancel()
	url, body := c.scheme()+"://"+c.anywhere().HTTP+"/v1/add", fmt.Sprintf(`{"key": %q, "n": 1}`, c.mark().key)
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	request.Header, request.GetBody = header.Clone(), nil // so that the transport sends nothing twice
	request.Header.Set("Tallyhouse-Deadline-Ms", fmt.Sprint(c.patience().Milliseconds()))
	if c.Hostile {
		request.Header.Set("Authorization", c.clerk.bearer())
	}
	response, err := c.fronts.http.RoundTrip(request)
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" {
		return didNotRun
	} else if err != nil {
		return mayHaveRun
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	if response.StatusCode == http.StatusOK {
		return ran
	}
	if prefix, known := httpErrors[response.StatusCode]; known {
		return c.fateOf(prefix + string(text))
	}
	return c.fateOf(fmt.Sprintf("-%d %s", response.StatusCode, text))
}

func (c *clerk) callAsEnvoy() {
	if c.fronts.grpc.Connect(); c.fronts.grpc.GetState() != connectivity.Ready {
		return
	}
	// The deadline is named only now and then. Otherwise we would always give up before the edge does.
	ctx, cancel := context.WithCancel(c.round.ctx)
	defer time.AfterFunc(c.givesUp, cancel).Stop()
	defer cancel()
	if c.dice.IntN(4) == 0 {
		var expire context.CancelFunc
		ctx, expire = context.WithTimeout(ctx, c.deadline())
		defer expire()
	}
	if c.Hostile {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", c.clerk.bearer())
	}
	name := strings.TrimPrefix(c.mark().key, booksPrefix+"mark=")
	var trailer metadata.MD
	response, err := rls.NewRateLimitServiceClient(c.fronts.grpc).ShouldRateLimit(ctx, &rls.RateLimitRequest{
		Domain: "books", Descriptors: []*common.RateLimitDescriptor{{Entries: []*common.RateLimitDescriptor_Entry{{Key: "mark", Value: name}}}},
	}, grpc.Trailer(&trailer))
	uncounted := response.GetDynamicMetadata().GetFields()["uncounted"].GetStringValue()
	switch s := status.Convert(err); {
	case uncounted != "": // a refusal that carries the error of its charge
		c.enter(transfer{}, c.fateOf("-"+uncounted))
	case err == nil:
		c.enter(transfer{}, ran)
	case len(trailer) == 0: // the library made up this status, even if it is Unavailable
		c.enter(transfer{}, mayHaveRun)
	case s.Code() == codes.Unavailable:
		c.enter(transfer{}, didNotRun)
	case s.Code() == codes.Unknown || s.Code() == codes.DeadlineExceeded:
		c.enter(transfer{}, mayHaveRun)
	default:
		c.enter(transfer{}, c.fateOf("-"+s.Message()))
	}
}

func (c *clerk) callInGo() {
	ctx, cancel := context.WithTimeout(c.round.ctx, c.patience())
	defer cancel()
	m := c.mark()
	switch value, err := c.fronts.native.Incr(ctx, m.key, 1); {
	case err == nil:
		if c.enter(transfer{}, ran); value != m.ran {
			c.broken("keys are linearizable: a Go client's increment number %d gave %d", m.ran, value)
		}
	case errors.Is(err, client.ErrUnknown):
		c.enter(transfer{}, mayHaveRun)
	case errors.Is(err, client.ErrUnavailable):
		c.enter(transfer{}, didNotRun)
	case errors.Is(err, client.ErrFull):
		c.enter(transfer{}, c.fateOf(fmt.Sprint("-OOM ", err)))
	default:
		c.enter(transfer{}, c.fateOf(fmt.Sprint("-ERR ", err)))
	}
}
