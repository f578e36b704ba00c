package check_test

import (
	"context"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
)

// In a template, K is a key, N an amount, H a name, T milliseconds, and A a
// time in milliseconds since the epoch.
var templates = strings.Split(`TH.ADD K N; TH.ADD K -3; TH.DEBIT K N; TH.RESERVE K H N T; TH.SETTLE K H N;
	TH.TAKE K N 7 300; TH.TAKE K N 7 300 BURST 3; TH.TAKE K N 4 100; TH.WINDOW K N 5 200; TH.WINDOW K N 8 200; TH.WINDOW K N 5 300;
	CL.THROTTLE K 4 30 1 N; CL.THROTTLE K 4 9 1 N; TH.ALL RESERVE K H N T RESERVE K H N T DEBIT K N;
	TH.ALL DEBIT K N DEBIT K N; TH.ALL RESERVE K H N T TAKE K N 7 300; TH.ALL WINDOW K N 5 200 WINDOW K N 5 200;
	TH.ONCE H 150 TH.DEBIT K 1; TH.ONCE H 150 INCR K; GET K; MGET K K; SET K N; SET K N PX T; SET K N NX; SET K N XX GET; SET K N KEEPTTL;
	SETEX K 1 N; PSETEX K T N; SETNX K N; MSET K N K N; GETDEL K; DEL K K; UNLINK K; EXISTS K K; TYPE K; INCR K; DECR K; INCRBY K N;
	DECRBY K N; EXPIRE K N; PEXPIRE K T; PEXPIRE K T NX; PEXPIRE K T XX; PEXPIRE K T GT; PEXPIRE K T LT; PEXPIREAT K A; TTL K; PTTL K; PERSIST K;
	TH.INSPECT K; TH.INSPECT K 7 300; TH.INSPECT K 7 300 BURST 3`, ";")

// Joint holds need keys that keep their kinds: B is a budget, R a bucket, W a window, and J a name.
var jointTemplates = strings.Split(`TH.ADD B N; TH.ADD B N; TH.DEBIT B N; GET B; SET B N PX T; DEL B; TH.INSPECT B;
	TH.RESERVE B H N T; TH.SETTLE B H N; TH.TAKE R N 12 600; TH.WINDOW W N 12 400;
	TH.HOLD J T DEBIT B N TAKE R N 12 600 WINDOW W N 12 400; TH.HOLD J T WINDOW W N 12 400 TAKE R N 12 600 DEBIT B N;
	TH.HOLD J T DEBIT B 0 TAKE R N 12 600 WINDOW W N 12 400; TH.HOLD J T DEBIT B 1 TAKE R 1 12 600 WINDOW W 1 12 400;
	TH.CLOSE J DEBIT B N TAKE R N 12 600 WINDOW W N 12 400; TH.CLOSE J KEEP 40000 DEBIT B 1 TAKE R 1 12 600 WINDOW W 0 12 400;
	TH.HOLD J T DEBIT B N`, ";")

func fillTemplate(templates []string, random *rand.Rand, prefix string, now int64) []string {
	args := strings.Fields(templates[random.IntN(len(templates))])
	for i, arg := range args {
		switch arg {
		case "K":
			args[i] = prefix + ":" + strconv.Itoa(random.IntN(2))
		case "H":
			args[i] = prefix + "-" + strconv.Itoa(random.IntN(2))
		case "B", "R", "W", "P", "Q":
			args[i] = prefix + arg
		case "J":
			args[i] = prefix + arg + strconv.Itoa(random.IntN(3))
		case "N":
			args[i] = strconv.Itoa(random.IntN(7))
		case "T":
			args[i] = strconv.Itoa(1 + random.IntN(300))
		case "A":
			args[i] = strconv.FormatInt(now/1e6-50+random.Int64N(300), 10)
		}
	}
	return args
}

func standsAlone(args []string) bool {
	return args[0] == "TH.ONCE" || args[0] == "TH.INSPECT" || args[0] == "TH.PLAN"
}

// The model and the store were written apart, from the same page.
func TestModelAcceptsTheStore(t *testing.T) { wantAccepted(t, templates) }

func TestModelAcceptsTheStoresJointHolds(t *testing.T) { wantAccepted(t, jointTemplates) }

func TestModelAcceptsTheStoresSlidingWindows(t *testing.T) {
	wantAccepted(t, strings.Split(`TH.SLIDE W N 12 160; TH.SLIDE W N 12 160; TH.SLIDE W N 5 160; TH.ALL SLIDE W N 12 160 SLIDE W N 12 160;
		TH.ONCE H 150 TH.SLIDE W 1 12 160; TH.INSPECT W 12 160; EXISTS W; DEL W; TH.SLIDE R N 9 100; TH.SLIDE R N 9 300;
		TH.HOLD J T SLIDE W N 12 160; TH.HOLD J T SLIDE W N 12 160; TH.CLOSE J SLIDE W N 12 160; TH.CLOSE J SLIDE W 0 12 160`, ";"))
}

func TestModelAcceptsTheStoresPlans(t *testing.T) { wantPlansAccepted(t, format.Supported.Newest) }

func TestModelAcceptsTheStoresPlansInFormat8(t *testing.T) { wantPlansAccepted(t, format.Eight) }

// P and Q are plans, and B, R and W all budgets.
func wantPlansAccepted(t *testing.T, f format.Number) {
	wantAcceptedIn(t, f, strings.Split(`TH.PLAN SET P ALLOWANCE N OVERDRAFT N EVERY 200; TH.PLAN DEL Q; TH.ADD W N; TH.ADD R N; SET B N PX T; DEL R; GET R; GET W;
		TH.SPEND R N PLAN P; TH.SPEND B N THEN R PLAN P THEN W UPTO; TH.SPEND R N PLAN P THEN W PLAN Q; TH.ONCE H 150 TH.SPEND B 2 THEN R PLAN P;
		TH.ALL SPEND R N PLAN P THEN W DEBIT B N; TH.RESERVE R H N T;
		TH.HOLD J T SPEND B N THEN R PLAN P THEN W; TH.HOLD J T SPEND B 9 THEN R PLAN P THEN W UPTO; TH.HOLD J T SPEND R N PLAN P THEN W DEBIT B N;
		TH.CLOSE J SPEND B N THEN R PLAN P THEN W; TH.CLOSE J SPEND B 9 THEN R PLAN P THEN W PLAN Q`, ";"),
		"TH.PLAN SET P ALLOWANCE 8 EVERY 200", "TH.PLAN SET Q ALLOWANCE 5 FROM 31 ZONE America/New_York")
}

func TestModelAcceptsLoansOfAHeldAllowance(t *testing.T) {
	wantAccepted(t, strings.Split(`TH.PLAN SET P ALLOWANCE N; TH.SPEND R N PLAN P; MGET R W;
		TH.HOLD Q 900 SPEND R 4 PLAN P THEN W UPTO; TH.CLOSE Q SPEND R 4 PLAN P THEN W;
		TH.CLOSE B SPEND R 0 PLAN P THEN W; TH.CLOSE B SPEND R N PLAN P THEN W`, ";"),
		"TH.PLAN SET P ALLOWANCE 8 OVERDRAFT 4", "TH.HOLD Q 900 SPEND R N PLAN P THEN W",
		"TH.HOLD B T SPEND R 8 PLAN P THEN W UPTO", "TH.SPEND R 4 PLAN P")
}

func TestModelAcceptsBalancesThatAreSetUnderHolds(t *testing.T) {
	wantAccepted(t, strings.Split(`SET R N; SET W N; DEL R; TH.ADD R N; GET R; GET W; TH.RESERVE R H N T; TH.SETTLE R H N; TH.SPEND R N PLAN P THEN W;
		TH.HOLD J T SPEND R N PLAN P THEN W; TH.HOLD J T SPEND R 12 PLAN P THEN W UPTO; TH.HOLD J T DEBIT R N DEBIT W N;
		TH.CLOSE J SPEND R N PLAN P THEN W; TH.CLOSE J DEBIT R N DEBIT W 0`, ";"),
		"TH.PLAN SET P ALLOWANCE 8 OVERDRAFT 3 EVERY 200")
}

func TestModelAcceptsBalancesThatEndOrAreRewrittenUnderHolds(t *testing.T) {
	wantAccepted(t, strings.Split(`SET R N; SET R N PX T; PEXPIRE R T; PEXPIRE W T; GETDEL R; GETSET R N; GETSET W N; GETEX R; GETEX R PX T; GETEX R PERSIST;
		INCRBYFLOAT R N; INCREX R BYINT N; INCREX W BYINT N; TH.SPEND R 0 PLAN P THEN W;
		TH.HOLD J T SPEND R N PLAN P THEN W; TH.HOLD J 900 SPEND R N PLAN P THEN W; TH.HOLD J 900 SPEND R 12 PLAN P THEN W UPTO;
		TH.CLOSE J SPEND R N PLAN P THEN W; TH.CLOSE J SPEND R 12 PLAN P THEN W`, ";"),
		"TH.PLAN SET P ALLOWANCE 8 OVERDRAFT 3 EVERY 200")
}

func TestModelAcceptsDebtsOnCreditsThatExpire(t *testing.T) {
	for _, f := range []format.Number{format.Ten, format.Supported.Newest} {
		wantAcceptedIn(t, f, strings.Split(`SET W N PX T; SET W N PX T; PEXPIRE W T; TH.ADD W N; GET W; PTTL W; TH.INSPECT R; TH.INSPECT W; TH.RESERVE W H N T;
			TH.SPEND R N PLAN P THEN W; TH.HOLD J T SPEND R N PLAN P THEN W UPTO; TH.CLOSE J SPEND R N PLAN P THEN W; TH.CLOSE J SPEND R 12 PLAN P THEN W`, ";"),
			"TH.PLAN SET P ALLOWANCE 2 OVERDRAFT 6 EVERY 200")
	}
}

func TestModelAcceptsDebtsThatAreMadeGood(t *testing.T) {
	wantAccepted(t, strings.Split(`TH.ADD W 1; INCRBY W N; SET W N KEEPTTL; PERSIST W; GET W; GET W; PTTL W; EXISTS W; TH.INSPECT W; TH.DEBIT W 1; TH.SETTLE W H N;
		TH.SPEND R 1 PLAN P THEN W; TH.SPEND R N PLAN P THEN W REFUND; TH.HOLD J T SPEND R N PLAN P THEN W; TH.CLOSE J SPEND R N PLAN P THEN W`, ";"),
		"TH.PLAN SET P OVERDRAFT 6", "SET W 8 PX 250", "TH.RESERVE W H 3 400", "TH.HOLD J 550 SPEND R 4 PLAN P THEN W", "TH.SPEND R 3 PLAN P THEN W")
}

func TestModelAcceptsRefundsOfSpends(t *testing.T) {
	wantAccepted(t, strings.Split(`SET W N PX T; TH.ADD W N; TH.ADD R N; GET W; GET R; TH.SPEND R N PLAN P THEN W; TH.SPEND W N THEN R PLAN P;
		TH.CLOSE J SPEND R 12 PLAN P THEN W; TH.SPEND R N PLAN P THEN W REFUND; TH.SPEND W N THEN R PLAN P REFUND`, ";"),
		"TH.PLAN SET P ALLOWANCE 5 OVERDRAFT 6 EVERY 200")
}

func TestModelAcceptsRefundsToKeysThatAreMadeAnew(t *testing.T) {
	wantAccepted(t, strings.Split(`TH.ADD W N; TH.ADD W N; DEL W; SET W N PX T; PERSIST W; GET W; GET W; TH.SPEND R N PLAN P THEN W; TH.SPEND R N PLAN P THEN W REFUND;
		TH.SPEND R N PLAN P THEN W REFUND; TH.HOLD J T SPEND R N PLAN P THEN W; TH.CLOSE J SPEND R N PLAN P THEN W`, ";"),
		"TH.PLAN SET P OVERDRAFT 6", "SET W 20 PX 150", "TH.HOLD J 550 SPEND R 4 PLAN P THEN W", "TH.SPEND R 9 PLAN P THEN W")
}

func TestModelAcceptsRefundsToOverdrawnCredits(t *testing.T) {
	wantAccepted(t, strings.Split(`TH.ADD W N; SET W N; PERSIST W; GET W; TH.SPEND W N PLAN P; TH.SPEND W N PLAN P REFUND; TH.SPEND W 30 PLAN P REFUND;
		TH.HOLD J T SPEND W N PLAN P; TH.CLOSE J SPEND W N PLAN P`, ";"),
		"TH.PLAN SET P OVERDRAFT 20", "SET W 10 PX 150", "TH.SPEND W 11 PLAN P")
}

// The rules of format 8, in which a SET can drop holds, must excuse nothing in a later one.
func TestASetThatDropsAHoldPassesOnlyInFormat8(t *testing.T) {
	for _, format8 := range []bool{true, false} {
		var ops []check.Op
		for i, step := range [][2]string{
			{"TH.PLAN SET p ALLOWANCE 100", check.OK}, {"SET k 10", check.OK}, {"TH.RESERVE k r 10 60000", check.Ints(1, 0)},
			{"TH.HOLD h 60000 SPEND k 50 PLAN p", ""}, {"SET k 20", check.OK}, {"TH.SETTLE k r 0", check.Ints(0, 20)},
		} {
			at := int64(1_800_000_000e9 + i*1e6)
			ops = append(ops, check.Op{Call: at, Return: at, Format8: format8, Args: strings.Fields(step[0]), Reply: step[1]})
		}
		if report := check.Recording(ops, check.Options{}); (report.Wrong == 0) != format8 {
			t.Errorf("in format 8: %v; the verdict is %v", format8, report.Err())
		}
	}
}

// wantAccepted begins each recording with the openings.
func wantAccepted(t *testing.T, templates []string, openings ...string) {
	wantAcceptedIn(t, format.Supported.Newest, templates, openings...)
}

func wantAcceptedIn(t *testing.T, f format.Number, templates []string, openings ...string) {
	var now atomic.Int64
	now.Store(1_800_000_000e9)
	backend := submittest.New(submittest.Options{Now: func() time.Time { return time.Unix(0, now.Load()) }})
	backend.SetFormat(f)
	server := resp.NewServer(resp.Config{Backend: backend, Browser: backend})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go server.Serve(poll.Watch(listener))
	defer server.Shutdown(context.Background())
	client, err := workload.Dial(t.Context(), listener.Addr().String(), "", "")
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()

	failures := 0
	for seed := uint64(0); seed < 1000 && failures < 8; seed++ {
		random := rand.New(rand.NewPCG(seed, 0))
		var ops []check.Op
		for i := range 16 {
			at := now.Add(1 + random.Int64N(60e6))
			op := check.Op{Conn: 1, Call: at, Return: at, Format8: f <= format.Eight, Format10: f <= format.Ten, Args: fillTemplate(templates, random, strconv.FormatUint(seed, 10), at)}
			if i < len(openings) {
				op.Args = fillTemplate(openings[i:i+1], random, strconv.FormatUint(seed, 10), at)
			}
			commands := [][]string{op.Args}
			if second := fillTemplate(templates, random, strconv.FormatUint(seed, 10), at); random.IntN(10) == 0 && !standsAlone(op.Args) && !standsAlone(second) {
				commands, op.Args = [][]string{{"MULTI"}, op.Args, second, {"EXEC"}}, check.Transaction(op.Args, second)
			}
			for _, args := range commands {
				client.Send(workload.AppendCommand(nil, args...), time.Minute)
				reply, err := client.Receive()
				if op.Reply = string(reply); err != nil {
					t.Fatal(err)
				}
			}
			if random.IntN(10) == 0 {
				op.Reply = ""
			}
			ops = append(ops, op)
		}
		if report := check.Recording(ops, check.Options{}); report.Err() != nil {
			failures++
			t.Errorf("seed %d: %v", seed, report.Err())
		}
	}
}
