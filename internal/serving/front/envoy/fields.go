package envoy

import (
	"log/slog"
	"strconv"
	"strings"
	"sync"

	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
)

// These fields are in Envoy's protocol, but not yet in a release of its Go bindings.
const (
	quotaModeField       = 4 // of a request
	shadowOverLimitField = 6 // of a descriptor's status
)

// errQuotaMode is what the protocol asks of a server that lacks the mode. A call that only checks must not be charged.
var errQuotaMode = status.Error(codes.Unimplemented, "a request's quota_mode is not offered; nothing was charged. To look without charging, give a descriptor hits_addend 0")

// hasQuotaMode reports whether the request names a mode other than the default.
func hasQuotaMode(request *rls.RateLimitRequest) bool {
	var mode uint64
	for f := range fieldsOf(request.ProtoReflect().GetUnknown()) {
		if f.number == quotaModeField && f.kind == protowire.VarintType {
			_, _, tagBytes := protowire.ConsumeTag(f.whole)
			mode, _ = protowire.ConsumeVarint(f.whole[tagBytes:])
		}
	}
	return mode != 0
}

func setShadowOverLimit(s *descriptorStatus) {
	tag := protowire.AppendTag(nil, shadowOverLimitField, protowire.VarintType)
	s.ProtoReflect().SetUnknown(protowire.AppendVarint(tag, 1))
}

// noteUnknown tells the operator of a request that may not get what its sender meant: it has a field
// that we do not know, or a domain without rules. It is served all the same. Envoy admits a request
// whose call fails, so to refuse a new and harmless field would switch every limit off.
func (s *Server) noteUnknown(request *rls.RateLimitRequest, hasRules bool) {
	if !hasRules {
		s.unknownDomains.once(s.config.Log, "a call names a domain without rules, and so is not limited", "domain", request.Domain)
	}
	found := false
	note := func(part proto.Message) {
		for f := range fieldsOf(part.ProtoReflect().GetUnknown()) {
			if part == request && f.number == quotaModeField && f.kind == protowire.VarintType {
				continue
			}
			found = true
			name := string(part.ProtoReflect().Descriptor().FullName()) + " " + strconv.Itoa(int(f.number))
			s.unknownFields.once(s.config.Log, "a call has a field that this version does not know, and it is ignored", "field", name)
			return // one will do, and a request can have a million
		}
	}
	note(request)
	for _, descriptor := range request.Descriptors {
		note(descriptor)
		note(descriptor.Limit)
		for _, entry := range descriptor.Entries {
			note(entry)
		}
	}
	if found {
		s.metrics.unknownFields.Inc()
	}
}

// noteMistakes tells the operator, since Envoy ignores the answer to a call that follows a response.
func (s *Server) noteMistakes(domain *rules.Domain, checks []*check) {
	for _, c := range checks {
		if c.Rule != nil && c.refundsToUnknownSource() {
			s.mistakes.once(s.config.Log, errRefundHasNoSource.Text, "rule", domain.Name+"."+c.Label)
		} else if c.err == errNoStep {
			s.mistakes.once(s.config.Log, errNoStep.Text+"; its request is refused, or its usage is lost", "domain", domain.Name)
		}
	}
}

// noteMissingRecord tells the operator of an error that will not pass by itself.
func (s *Server) noteMissingRecord(history *rules.History, cause error) {
	const message = "a rule's record cannot be stored, so its calls are refused; give the edge's user room for these keys, and the right to them"
	s.missingRecords.once(s.config.Log.With("error", cause), message, "prefix", history.Names[0])
}

// Clients choose the names in notices, so only this many are logged, and this much of each.
const maxNotices, maxNoticeBytes = 100, 200

// notices logs a warning once for each name. It is safe for concurrent use.
type notices struct {
	mu     sync.Mutex
	logged map[string]bool
}

func (n *notices) once(log *slog.Logger, message, kind, name string) {
	name = name[:min(len(name), maxNoticeBytes)]
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.logged[name] || len(n.logged) == maxNotices {
		return
	}
	if n.logged == nil {
		n.logged = map[string]bool{}
	}
	n.logged[strings.Clone(name)] = true
	log.Warn(message, kind, name)
}
