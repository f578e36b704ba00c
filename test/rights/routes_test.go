package rights

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"

	descriptors "github.com/envoyproxy/go-control-plane/envoy/extensions/common/ratelimit/v3"
	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"github.com/redis/go-redis/v9"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink/upstream"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
	"github.com/tallyhouse/tallyhouse/internal/state/script/values"
)

// A route is one way to send a command.
type route struct {
	name, port string
	send       func(p *process, user, cmd string) error
	// commands is how many of the table's it must take.
	commands int
	// hasOwnWords means that a denial may name the wrapper, or another key.
	hasOwnWords bool
}

var routes = []route{
	{"alone", "resp", byRESP(alone, false), 162, false},
	{"in a transaction", "resp", byRESP(alone, true), 130, false},
	{"with an id", "resp", byRESP(withID, false), 47, true},
	{"in a script", "resp", byRESP(inScript(keysOf), false), 130, true},
	{"in a script that declares no key", "resp", byRESP(inScript(func(string) []string { return nil }), false), 130, true},
	{"in a script in a transaction", "resp", byRESP(inScript(keysOf), true), 130, true},
	{"ready made", "native", natively(translate, frame.Program{}), 144, false},
	{"in a ready-made script", "native", natively(makeCall, frame.Program{}), 122, true},
	{"over HTTP", "http", byHTTP(overHTTP), len(overHTTP), false},
	{"at the gate", "http", byHTTP(atTheGate), len(atTheGate), false},
	{"from Envoy", "grpc", byEnvoy, len(fromEnvoy), true},
}

// level adds the two documented cases in which a route asks for more than the command does alone.
func (r route) level(cmd string, alone level) level {
	switch {
	case r.name == "with an id": // which takes room
		return max(alone, spend)
	case strings.Contains(r.name, "script") && cmd == "TH.SPEND t:k 1 PLAN t:free":
		return admin
	}
	return alone
}

var errNoSpelling = errors.New("the route has no such command")

const callArguments = "return redis.call(unpack(ARGV))"

func alone(cmd string) (args []any) {
	for word := range strings.FieldsSeq(cmd) {
		args = append(args, word)
	}
	return args
}

func withID(cmd string) []any { return alone("TH.ONCE t:wrapper 60000 " + cmd) }

func keysOf(cmd string) []string {
	return slices.DeleteFunc(strings.Fields(cmd), func(word string) bool { return !slices.Contains([]string{"t:k", "t:j", "t:list", "x:k"}, word) })
}

func inScript(declared func(cmd string) []string) func(string) []any {
	return func(cmd string) []any {
		keys := declared(cmd)
		return append([]any{"EVAL", callArguments, len(keys)}, alone(strings.Join(keys, " ")+" "+cmd)...)
	}
}

func byRESP(spell func(string) []any, inTransaction bool) func(*process, string, string) error {
	return func(p *process, user, cmd string) error {
		client := p.redis(user)
		defer client.Close()
		sent := [][]any{spell(cmd)}
		if inTransaction {
			sent = [][]any{{"MULTI"}, spell(cmd), {"EXEC"}}
		}
		for _, args := range sent {
			reply, err := client.Do(p.t.Context(), args...).Result()
			if replies, _ := reply.([]any); len(replies) == 1 {
				err, _ = replies[0].(error)
			}
			if err != nil && err != redis.Nil {
				return err
			}
		}
		return nil
	}
}

func words(text string) [][]byte { return bytes.Fields([]byte(text)) }

// translate returns nil for a command that a front end answers by itself.
func translate(cmd string) command.Command {
	args := words(cmd)
	switch cmd {
	case "TH.PLAN SET t:new ALLOWANCE 1":
		return command.SetPlan(args[2], &command.Plan{Calendar: command.Calendar{Unit: command.Daily}, Allowance: 1}).Append(nil)
	case "TH.PLAN DEL t:gold":
		return command.Op{Kind: command.KindPlan, Key: args[2]}.Append(nil)
	}
	if plain := syntax.Lookup(args[0]); plain != nil {
		if made, err := new(syntax.Translator).Translate(plain, args[1:], nil); err == nil {
			return made
		}
	}
	if onValue := values.Lookup(args[0]); onValue != nil {
		return new(script.Builder).Command(onValue, args)
	}
	return nil
}

func makeCall(cmd string) command.Command {
	return new(script.Builder).Eval([]byte(callArguments), words(strings.Join(keysOf(cmd), " ")), words(cmd), false)
}

func natively(encode func(string) command.Command, from frame.Program) func(*process, string, string) error {
	return func(p *process, user, cmd string) (failure error) {
		made := encode(cmd)
		if made == nil {
			return errNoSpelling
		}
		conn, err := net.Dial("tcp", p.addr)
		must(p.t, err)
		client, _, err := upstream.Open(p.t.Context(), conn, user, secret, from)
		must(p.t, err)
		client.Send(submit.Pack(nil).Append(1, made), 0)
		failure = errors.New("no reply came")
		_ = client.Listen(patience, func(replies submit.Pack) {
			_, reply, _, _ := replies.Next()
			if failure = nil; command.Reply(reply).Code() != 0 {
				failure = errors.New(command.Reply(reply).String())
			}
			conn.Close()
		}, func(upstream.Pong) {})
		client.Close()
		return failure
	}
}

func byHTTP(spellings map[string]string) func(*process, string, string) error {
	return func(p *process, user, cmd string) error {
		method, rest, ok := strings.Cut(spellings[cmd], " ")
		if !ok {
			return errNoSpelling
		}
		path, body, _ := strings.Cut(rest, " ")
		request, response := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
		request.SetBasicAuth(user, secret)
		if p.web.ServeHTTP(response, request); response.Code != http.StatusOK && response.Code != http.StatusTooManyRequests {
			return errors.New(response.Body.String())
		}
		return nil
	}
}

func byEnvoy(p *process, user, cmd string) error {
	spelling, ok := fromEnvoy[cmd]
	if !ok {
		return errNoSpelling
	}
	folder, err := rules.Open(filepath.Dir(writeFile(p.t, "rules.yaml", envoysRules)))
	must(p.t, err)
	server := envoy.New(envoy.Config{Backend: p.backend, Rules: folder, Users: p.users, Audit: p.audit, Log: slog.New(slog.DiscardHandler),
		Buffers: share.NewPool(32 << 20), StrangersBuffers: share.NewRoom(0, 32<<20)})
	ctx, stop := context.WithCancel(p.t.Context())
	port, served := listen(p.t), make(chan error)
	go func() { served <- server.Serve(ctx, port) }()
	defer func() { stop(); <-served }()

	conn, err := grpc.NewClient(port.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(p.t, err)
	defer conn.Close()
	response, err := rls.NewRateLimitServiceClient(conn).ShouldRateLimit(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+user+":"+secret),
		&rls.RateLimitRequest{Domain: "t", Descriptors: []*descriptors.RateLimitDescriptor{{
			Entries:    []*descriptors.RateLimitDescriptor_Entry{{Key: spelling.key, Value: "k"}},
			HitsAddend: wrapperspb.UInt64(uint64(max(spelling.hits, -spelling.hits))), IsNegativeHits: spelling.hits < 0,
		}}})
	if uncounted := response.GetDynamicMetadata().GetFields()["uncounted"]; uncounted != nil {
		return errors.New(uncounted.GetStringValue())
	}
	return err
}
