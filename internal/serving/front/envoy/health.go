package envoy

import (
	"slices"
	"sync"

	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/grpc/codes"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rpc"
)

type servingStatus = healthv1.HealthCheckResponse_ServingStatus

// The last name is the one in health checks written for envoyproxy/ratelimit.
var services = []string{"", rls.RateLimitService_ServiceDesc.ServiceName, "ratelimit"}

// health is gRPC's health service. All of our services are as well as each other.
type health struct {
	mu      sync.Mutex
	status  servingStatus
	watches []watch
}

type watch struct {
	call *rpc.Call
	// ours is false if it names a service that we do not have.
	ours bool
	told servingStatus
}

func isHealthMethod(method string) bool {
	return method == healthv1.Health_Check_FullMethodName ||
		method == healthv1.Health_Watch_FullMethodName ||
		method == healthv1.Health_List_FullMethodName
}

func (h *health) handle(call *rpc.Call, message []byte) {
	var request healthv1.HealthCheckRequest
	if err := decode(call, message, &request); err != nil {
		call.Fail(err)
		return
	}
	ours := slices.Contains(services, request.Service)
	h.mu.Lock()
	defer h.mu.Unlock()
	response := &healthv1.HealthCheckResponse{Status: h.status}
	switch {
	case call.Method == healthv1.Health_Watch_FullMethodName:
		w := watch{call: call, ours: ours}
		w.tell(h.status)
		h.watches = append(h.watches, w)
	case call.Method == healthv1.Health_List_FullMethodName:
		all := map[string]*healthv1.HealthCheckResponse{}
		for _, service := range services {
			all[service] = response
		}
		reply(call, &healthv1.HealthListResponse{Statuses: all}, nil)
	case ours:
		reply(call, response, nil)
	default:
		call.Fail(status.Error(codes.NotFound, "unknown service"))
	}
}

// report must be called regularly, even without news: it also ends the watches
// that are abandoned, and tries again those that were behind.
func (h *health) report(serving bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.status = healthv1.HealthCheckResponse_NOT_SERVING; serving {
		h.status = healthv1.HealthCheckResponse_SERVING
	}
	var kept []watch
	for _, w := range h.watches {
		if w.call.Abandoned() {
			w.call.Fail(status.Error(codes.Canceled, "the watch has ended"))
			continue
		}
		w.tell(h.status)
		kept = append(kept, w)
	}
	h.watches = kept
}

func (w *watch) tell(news servingStatus) {
	if !w.ours {
		news = healthv1.HealthCheckResponse_SERVICE_UNKNOWN
	}
	if news == w.told {
		return
	}
	message, _ := proto.Marshal(&healthv1.HealthCheckResponse{Status: news}) // a lone enum always encodes
	if w.call.Send(message) {
		w.told = news
	}
}
