package envoy

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	common "github.com/envoyproxy/go-control-plane/envoy/extensions/common/ratelimit/v3"
	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	typev3 "github.com/envoyproxy/go-control-plane/envoy/type/v3"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// TestStoriesOfCalls runs testdata/. The clock starts ten seconds into an hour.
//
//	rules              starts a server on the YAML that follows
//	call [hits=N] [domain=D]
//	                   one descriptor a line: a=1,b=2 [hits=N] [refund] [limit=N/UNIT [times=N]]
//	add n=N            tops up the key that follows
//	spend n=N daily=L  charges the bucket that follows, as an earlier rule of L a day did
//	plan daily=N       sets the plan that follows
//	account            runs the commands on accounts that follow
//	used               shows what the accounts that follow have used and hold
//	wait for=D         moves the clock
//	break with=CODE    fails every command on the key that follows
//	shed               refuses every command on the keys that follow, as in a flood
//	full               gives OOM to every charge of the keys that follow
func TestStoriesOfCalls(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var f *fixture
		var client rls.RateLimitServiceClient
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var word string
			var n int
			switch d.Cmd {
			case "rules":
				f = start(t, d.Input, Config{})
				client = rls.NewRateLimitServiceClient(dial(t, f.listen(t), nil))
			case "call":
				request := makeRequest("shop", strings.Split(d.Input, "\n")...)
				f.server.progress.Asked(time.Now().Add(time.Hour)) // so that a slow machine is no outage
				d.MaybeScanArgs(t, "domain", &request.Domain)
				d.MaybeScanArgs(t, "hits", &n)
				request.HitsAddend = uint32(n)
				return describe(client.ShouldRateLimit(t.Context(), request))
			case "add":
				d.ScanArgs(t, "n", &n)
				f.backend.Do(command.Op{Kind: command.KindAdd, Key: []byte(d.Input), N: int64(n)}.Append(nil))
			case "spend":
				op := command.Op{Kind: command.KindTake, Flags: command.FlagForce, Key: []byte(d.Input), PeriodMs: (24 * time.Hour).Milliseconds()}
				d.ScanArgs(t, "n", &op.N)
				d.ScanArgs(t, "daily", &op.Limit)
				f.backend.Do(op.Append(nil))
			case "plan":
				p := command.Plan{Calendar: command.Calendar{Unit: command.Daily}}
				d.ScanArgs(t, "daily", &p.Allowance)
				f.backend.Do(command.SetPlan([]byte(d.Input), &p).Append(nil))
			case "account":
				for line := range strings.Lines(d.Input) {
					f.onAccount(t, line)
				}
			case "used":
				for path := range strings.FieldsSeq(d.Input) {
					word += f.onAccount(t, "TH.ACCOUNT GET "+path).String() + "\n"
				}
				return word
			case "wait":
				var length time.Duration
				d.ScanArgs(t, "for", &length)
				f.clock.Add(int64(length))
			case "break":
				d.ScanArgs(t, "with", &word)
				code := map[string]command.Code{"TRYAGAIN": command.CodeTryAgain, "OOM": command.CodeOOM, "NOPERM": command.CodeNoPerm, "UNKNOWN": command.CodeUnknown, "WRONGTYPE": command.CodeWrongType}[word]
				f.backend.change(func(b *faulty) { b.broken[d.Input] = code })
			case "shed":
				f.backend.change(func(b *faulty) { b.shed = strings.Fields(d.Input) })
			case "full":
				f.backend.change(func(b *faulty) { b.new = strings.Fields(d.Input) })
			default:
				t.Fatalf("unknown command %q", d.Cmd)
			}
			return ""
		})
	})
}

func makeRequest(domain string, descriptors ...string) *rls.RateLimitRequest {
	request := &rls.RateLimitRequest{Domain: domain}
	for _, line := range descriptors {
		if words := strings.Fields(line); len(words) > 0 {
			request.Descriptors = append(request.Descriptors, makeDescriptor(words[0], words[1:]))
		}
	}
	return request
}

func makeDescriptor(entries string, options []string) *common.RateLimitDescriptor {
	d := &common.RateLimitDescriptor{}
	for entry := range strings.SplitSeq(entries, ",") {
		key, value, _ := strings.Cut(entry, "=")
		d.Entries = append(d.Entries, &common.RateLimitDescriptor_Entry{Key: key, Value: value})
	}
	for _, option := range options {
		name, value, _ := strings.Cut(option, "=")
		digits, unit, _ := strings.Cut(value, "/")
		n, _ := strconv.ParseUint(digits, 10, 64)
		switch name {
		case "hits":
			d.HitsAddend = wrapperspb.UInt64(n)
		case "times":
			d.Limit.UnitMultiplier = wrapperspb.UInt32(uint32(n))
		case "refund":
			d.IsNegativeHits = true
		case "limit":
			d.Limit = &common.RateLimitDescriptor_RateLimitOverride{
				RequestsPerUnit: uint32(n),
				Unit:            typev3.RateLimitUnit(typev3.RateLimitUnit_value[unit]),
			}
		}
	}
	return d
}

func describe(response *rls.RateLimitResponse, err error) string {
	if err != nil {
		return "error " + status.Code(err).String()
	}
	text := response.OverallCode.String()
	for _, s := range response.Statuses {
		text += fmt.Sprintf("\n  %v left=%d", s.Code, s.LimitRemaining)
		if limit := s.CurrentLimit; limit != nil {
			text += fmt.Sprintf(" of %d/%v", limit.RequestsPerUnit, limit.Unit)
			if times := limit.UnitMultiplier; times != nil {
				text += fmt.Sprint("*", times.Value)
			}
			text += fmt.Sprint(" reset=", s.DurationUntilReset.AsDuration())
			if limit.Name != "" {
				text += " name=" + limit.Name
			}
		}
		if string(s.ProtoReflect().GetUnknown()) == "\x30\x01" { // field 6 is true
			text += " shadow_over_limit"
		}
	}
	for _, header := range response.ResponseHeadersToAdd {
		text += fmt.Sprintf("\n%s: %s", header.Key, header.Value)
	}
	if response.DynamicMetadata != nil {
		metadata, _ := json.Marshal(response.DynamicMetadata.AsMap())
		text += "\n" + string(metadata)
	}
	return text
}
