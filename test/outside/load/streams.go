package load

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	ratelimit "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/customers"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// streams are calls behind Envoy that last for seconds, so that many end in a fault, and their edges have to keep the ends.
type streams struct{ unread []*bill }

// Each stream costs another power of four, and the estimate the next. So a total shows how often each was charged.
const (
	streamsAtOnce, streamsAffordable = 12, 8
	estimateOfAStream                = 1 << (2 * streamsAtOnce)
)

// A bill is one customer's streams.
type bill struct {
	customer string
	// edges has the time at which each had started, before the first stream.
	edges   map[int]string
	streams [streamsAtOnce]stream
}

type stream struct {
	edge    int
	verdict string
	end     fate
}

// A fate is what an edge has said of an end.
type fate string

const (
	endUnsent  fate = ""
	endCharged fate = "charged"
	endKept    fate = "kept"
	endUnknown fate = "unknown"
)

func (s *streams) try(at attempt) {
	edges, noneWaits := at.lookAtEdges()
	if noneWaits {
		s.unread = slices.DeleteFunc(s.unread, func(b *bill) bool { return b.read(at, edges) })
	}
	b := &bill{customer: at.key, edges: edges}
	if at.a.Do("TH.ACCOUNT", "SET", b.customer, "overdraft", fmt.Sprint(streamsAffordable*estimateOfAStream), "lease", "86400000") != "OK" {
		return
	}
	b.begin(at)
	InParallel(streamsAtOnce, streamsAtOnce, func(i int) { b.end(at, i) })
	s.unread = append(s.unread, b)
}

var startOfEdge = regexp.MustCompile(`(?m)^process_start_time_seconds .*`)

func (at attempt) lookAtEdges() (starts map[int]string, noneWaits bool) {
	starts, noneWaits = map[int]string{}, true
	for _, edge := range cluster.Edges {
		_, metrics := at.cluster.HTTP(edge).Within(time.Second).Fetch("GET", "/metrics", nil, "")
		starts[edge] = startOfEdge.FindString(metrics)
		ready, _ := at.cluster.HTTP(edge).Within(time.Second).Fetch("GET", "/readyz", nil, "") // one that stops hands its ends on
		noneWaits = noneWaits && ready == http.StatusOK && strings.Contains(metrics, "\ntallyhouse_envoy_reports_waiting 0\n")
	}
	return starts, noneWaits
}

func (b *bill) ask(at attempt, i int, rule string, hits uint64) (reply, complaint string) {
	descriptor := descriptorOf([]string{"rule", rule, "level", b.customer, "call", fmt.Sprint(i)})
	descriptor.HitsAddend = wrapperspb.UInt64(hits)
	request := &ratelimit.RateLimitRequest{Domain: "accounts"}
	request.Descriptors = append(request.Descriptors, descriptor)
	return replyOfEnvoyService(at.fronts.shouldRateLimit(at.cluster.GRPC(b.streams[i].edge).Within(at.a.Patience), request))
}

func (b *bill) begin(at attempt) {
	InParallel(streamsAtOnce, streamsAtOnce, func(i int) {
		b.streams[i].edge = Pick(cluster.Edges...)
		b.streams[i].verdict, _ = b.ask(at, i, "begin-cost", estimateOfAStream)
	})
	admitted, unanswered := 0, 0
	for _, s := range b.streams {
		if s.verdict == "1" {
			admitted++
		} else if !talk.Answered(s.verdict) {
			unanswered++
		}
	}
	at.ledger.Of(200).Expect(admitted <= streamsAffordable && admitted+unanswered >= streamsAffordable,
		"%s can pay for %d streams, and got %+v", b.customer, streamsAffordable, b.streams)
}

// end follows the real cost with the estimate, as for a caller who might have hung up.
func (b *bill) end(at attempt, i int) {
	s := &b.streams[i]
	if s.verdict != "1" {
		return
	}
	time.Sleep(rand.N(3 * time.Second))
	s.edge = Pick(cluster.Edges...)
	switch reply, complaint := b.ask(at, i, "end-cost", 1<<(2*i)); {
	case reply == "1":
		s.end = endCharged
	case strings.Contains(complaint, "keeps the usage"):
		s.end = endKept
	default:
		s.end = endUnknown
		return
	}
	b.ask(at, i, "estimate-cost", estimateOfAStream)
}

// read judges a bill while no end waits, and reports whether it could. An edge that has restarted may have been rebooted, and lost what it kept.
func (b *bill) read(at attempt, edges map[int]string) bool {
	port, hangUp := customers.OverRESP(at.cluster, false, at.a.Process)
	defer hangUp()
	account, _ := port.Send([]string{"TH.ACCOUNT", "GET", b.customer})[0].(map[string]any)
	balance, isRead := account["balance"].(int64)
	if !isRead {
		return false
	}
	isRight, mayLackEnds := true, int64(0)
	for i, s := range b.streams {
		times := -balance >> (2 * i) & 3
		switch lasted := edges[s.edge] != "" && edges[s.edge] == b.edges[s.edge]; {
		case s.end == endUnsent:
			isRight = isRight && times == 0
		case s.end == endCharged, s.end == endKept && lasted:
			isRight = isRight && times == 1
			at.ledger.Count("ends of streams judged that were "+string(s.end), 1)
		default:
			if isRight = isRight && times <= 1; s.end == endKept && times == 0 {
				mayLackEnds++
			}
		}
	}
	at.ledger.Of(200, 111).Expect(isRight && -balance/estimateOfAStream <= mayLackEnds, "%s was charged %b for %+v", b.customer, -balance, b.streams)
	at.on(at.a, fmt.Sprintf("TH.ACCOUNT SET %s suspended yes from 60000|TH.ACCOUNT DEL %[1]s", b.customer))
	return true
}
