package history

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// parse reads lines such as "10-20 SET a 1 => OK", with times in milliseconds. After the times may come a form,
// "piped" for a request that follows the line before on its connection, or "watched" for the EXEC of the last WATCH.
// Commands have ";" between them, and keys are single letters up to k.
func parse(text string) (requests []*Request) {
	watch := 0
	for line := range strings.Lines(strings.TrimSpace(text)) {
		times, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
		sent, done, _ := strings.Cut(times, "-")
		asked, reply, _ := strings.Cut(rest, " => ")
		r := &Request{ID: len(requests) + 1, Form: Plain, Reply: reply, Outcome: OutcomeOf(reply)}
		r.Sent, r.Done = time.Duration(Int(sent))*time.Millisecond, time.Duration(Int(done))*time.Millisecond
		r.Keys = slices.DeleteFunc(strings.Fields(asked), func(w string) bool { return len(w) > 1 || w < "a" || w > "k" })
		switch word, commands, _ := strings.Cut(asked, " "); word {
		case "piped":
			asked, r.After = commands, []int{r.ID - 1}
		case "watch":
			asked, r.Form, r.WatchID, watch = "", Watch, r.ID, r.ID
		case "watched":
			asked, r.Form, r.WatchID = commands, Multi, watch
		case "multi", "script", "failing-script", "grpc", "backup":
			asked, r.Form = commands, Form(word)
		}
		for command := range strings.SplitSeq(asked, " ; ") {
			if command != "" {
				r.Commands = append(r.Commands, strings.Fields(command))
			}
		}
		if r.Form == Backup {
			r.Restored = []*Request{{Form: Plain, Commands: r.Commands, Keys: r.Keys, Reply: reply, Outcome: Answered, Sent: r.Done, Done: r.Done}}
			r.Commands = nil
		}
		requests = append(requests, r)
	}
	return requests
}

// Each history is right with the first of two replies in place of its "?", and wrong with the second.
var plantedReplies = []struct {
	name, history, right, wrong string
	promise                     int // that is to blame, if one looser rule explains the wrong reply
}{
	{"a lost write", "0-1 SET a 1 => OK\n 2-3 GET a => ?", "1", "nil", 0},
	{"a read from the future", "0-1 GET a => ?\n 2-3 SET a 1 => OK", "nil", "1", 0},
	{"a read that goes back", "0-9 SET a 1 => OK\n 1-2 GET a => 1\n 3-4 GET a => ?", "1", "nil", 0},
	{"an overspent budget", "0-1 SET a 100 => OK\n 2-5 TH.DEBIT a 60 => [ 1 40 ]\n 2-5 TH.DEBIT a 60 => ?", "[ 0 40 ]", "[ 1 40 ]", 0},
	{"a refused command that ran", "0-1 TH.ADD a 5 => -TRYAGAIN\n 2-3 GET a => ?", "nil", "5", 27},
	{"an unknown command that ran twice", "0-1 TH.ADD a 5 => -UNKNOWN\n 2-3 GET a => nil\n 4-5 GET a => ?", "5", "10", 0},
	{"a pipeline out of order", "0-5 SET a 1 => OK\n 0-5 piped SET a 2 => OK\n 6-7 GET a => ?", "2", "1", 16},
	{"half a transaction", "0-5 multi SET a 1 ; SET b 1 => [ OK OK ]\n 1-2 MGET a b => ?", "[ 1 1 ]", "[ 1 nil ]", 0},
	{
		"half of TH.ALL", "0-1 SET a 5 => OK\n 2-3 TH.ALL DEBIT a 5 DEBIT b 5 => [ 0 [ 1 5 ] [ 0 0 ] ]\n 4-5 GET a => ?",
		"5", "0", 0,
	},
	{"a limit that is passed", "0-1 TH.TAKE a 2 3 999 => [ 1 1 0 9 ]\n 2-3 TH.TAKE a 2 3 999 => ?", "[ 0 1 9 9 ]", "[ 1 0 0 9 ]", 0},
	{"a key that ends early", "0-1 SET a 1 PX 100 => OK\n 50-51 GET a => ?", "1", "nil", 22},
	{"a key that ends late", "0-1 SET a 1 PX 100 => OK\n 150-151 GET a => ?", "nil", "1", 22},
	{"a key that comes back", "0-9 SET a 1 PX 100 => OK\n 101-102 GET a => nil\n 103-104 GET a => ?", "nil", "1", 0},
	{"a wrong time to live", "0-1 SET a 1 PX 9000 => OK\n 50-51 PTTL a => ?", "8950", "5000", 0},
	{
		"a hold that comes back twice", "0-1 SET a 9 => OK\n 2-3 TH.RESERVE a p 5 100 => [ 1 4 ]\n 4-5 TH.SETTLE a p 0 => [ 1 9 ]\n 200-201 GET a => ?",
		"9", "14", 0,
	},
	{
		"a settled hold that opens again",
		"0-1 SET a 9 => OK\n 2-3 TH.RESERVE a p 5 100 => [ 1 4 ]\n 4-5 TH.SETTLE a p 0 => [ 1 9 ]\n 6-7 DEL a => 1\n 8-9 TH.RESERVE a p 0 100 => ?",
		"-ERR", "[ 1 0 ]", 0,
	},
	{"a repeat for more than is held", "0-1 SET a 9 => OK\n 2-3 TH.RESERVE a p 5 100 => [ 1 4 ]\n 4-5 TH.RESERVE a p 6 100 => ?", "[ 0 4 ]", "[ 1 4 ]", 0},
	{
		"a repeated TH.ALL that charges again",
		"0-1 MSET a 9 b 9 => OK\n 2-3 TH.RESERVE a p 5 100 => [ 1 4 ]\n 4-5 TH.ALL RESERVE a p 5 100 DEBIT b 1 => ?",
		"[ 1 [ 1 4 ] [ 1 9 ] ]", "[ 1 [ 1 4 ] [ 1 8 ] ]", 0,
	},
	{"a hold that is lost to a string", "0-1 SET a 9 => OK\n 2-3 TH.RESERVE a p 5 100 => [ 1 4 ]\n 4-5 APPEND a x => ?", "-WRONGTYPE", "2", 0},
	{"a hold that is lost to RENAME", "0-1 MSET a 9 b 1 => OK\n 2-3 TH.RESERVE a p 5 100 => [ 1 4 ]\n 4-5 RENAME b a => ?", "-WRONGTYPE", "OK", 0},
	{"a hold that never comes back", "0-1 SET a 9 => OK\n 2-3 TH.RESERVE a p 5 100 => [ 1 4 ]\n 5000-5001 GET a => ?", "9", "4", 0},
	{"an id that runs twice", "0-1 TH.ONCE i 9000 INCRBY a 1 => 1\n 2-3 TH.ONCE i 9000 INCRBY a 1 => ?", "1", "2", 0},
	{"an id for another command", "0-1 TH.ONCE i 9000 INCRBY a 1 => 1\n 2-3 TH.ONCE i 9000 INCRBY a 2 => ?", "-ERR", "1", 0},
	{
		"a change that WATCH misses", "0-1 watch a => OK\n 2-3 SET a 1 => OK\n 4-5 DEL a => 1\n 6-7 watched SET a 2 => ?",
		"nil", "[ OK ]", 12,
	},
	{"a failed script's lost write", "0-1 failing-script SET a 1 => -MINE\n 2-3 GET a => ?", "1", "nil", 0},
	{"a list out of order", "0-1 script RPUSH a 1 ; RPUSH a 2 => [ 1 2 ]\n 2-3 LPOP a => ?", "1", "2", 0},
	{"a gRPC call past an empty budget", "0-1 grpc TH.DEBIT a 1 => ?", "0", "1", 0},
	{"a stale backup", "0-1 SET a 1 => OK\n 2-3 backup GET a => ?", "1", "nil", 65},
	{"a backup of two moments", "1-2 SET a 1 => OK\n 3-4 SET b 1 => OK\n 0-9 backup MGET a b => ?", "[ 1 nil ]", "[ nil 1 ]", 65},
}

func TestAPlantedReplyIsCaught(t *testing.T) {
	for _, c := range plantedReplies {
		t.Run(c.name, func(t *testing.T) {
			if right := Judge(parse(strings.Replace(c.history, "?", c.right, 1)), 0, Usual); right.Verdict != Held {
				t.Errorf("the right reply is judged so: %+v", right)
			}
			wrong := Judge(parse(strings.Replace(c.history, "?", c.wrong, 1)), 0, Usual)
			if wrong.Verdict != Broken || c.promise != 0 && !slices.Contains(wrong.Promises, c.promise) {
				t.Errorf("the wrong reply is judged so: %+v", wrong)
			}
		})
	}
}

func TestNoHoldIsRepeatedOrDroppedUnnoticed(t *testing.T) {
	const opened = "0-1 MSET a 9 b 9 => OK\n 2-3 TH.RESERVE a p 5 9000 => [ 1 4 ]\n"
	for _, wrong := range []string{
		"4-5 TH.RESERVE a p 6 9000 => [ 1 4 ]",
		"4-5 TH.ALL RESERVE a p 5 9000 DEBIT b 1 => [ 1 [ 1 4 ] [ 1 8 ] ]",
		"4-5 TH.SETTLE a p 0 => [ 1 9 ]\n 6-7 TH.RESERVE a p 5 9000 => [ 1 4 ]",
		"4-5 APPEND a x => 2\n 6-7 SET a 4 => OK\n 8-9 TH.SETTLE a p 0 => [ 0 4 ]",
		"4-5 RENAME b a => OK\n 6-7 TH.SETTLE a p 0 => [ 0 9 ]",
	} {
		if finding := Judge(parse(opened+wrong), 0, Usual); finding.Verdict == Held {
			t.Errorf("%q is judged so: %+v", wrong, finding)
		}
	}
}

func TestASearchThatGivesUpIsNoPass(t *testing.T) {
	var text strings.Builder
	for _, n := range strings.Fields("2 4 8 16 32 64 128 256 512 1024 2048 4096 8192 16384 32768 65536 131072 262144") {
		text.WriteString("0-1 TH.ADD a " + n + " => -UNKNOWN\n")
	}
	if finding := Judge(parse(text.String()+"2-3 GET a => 1"), 0, Usual); finding.Verdict != Undecided {
		t.Errorf("%+v", finding)
	}
}

// Either of two racing tries may have made each id, and so given it its end.
func TestManyIDsInDoubtAreDecided(t *testing.T) {
	var text strings.Builder
	for i := range 30 {
		fmt.Fprintf(&text, "%d-%d TH.ONCE id%d 9000 TH.ADD a 1 => OK\n", 3*i, 3*i+1, i)
		fmt.Fprintf(&text, "%d-%d TH.ONCE id%d 9000 TH.ADD a 1 => OK\n", 3*i, 3*i+2, i)
	}
	for total, want := range map[string]Verdict{"30": Held, "31": Broken} {
		if finding := Judge(parse(text.String()+"100-101 GET a => "+total), 0, Usual); finding.Verdict != want {
			t.Errorf("a total of %s is judged so: %+v", total, finding)
		}
	}
}

// The search tries the quicker of two racing requests first. Only the slower one gives an end that explains the last reply.
func TestEndsThatALaterRequestCanTellApartAreBothTried(t *testing.T) {
	for _, history := range []string{
		"0-1 TH.ONCE i 100 INCRBY a 1 => 1\n 0-50 TH.ONCE i 100 INCRBY a 1 => 1\n 120-121 TH.ONCE i 100 INCRBY a 1 => 1",
		"0-1 SET a 9 => OK\n 2-3 TH.RESERVE a p 5 100 => [ 1 4 ]\n 2-50 TH.RESERVE a p 5 100 => [ 1 4 ]\n 120-121 GET a => 4",
		"0-1 SET a 9 => OK\n 3-4 TH.RESERVE a p 5 100 => [ 1 4 ]\n 2-5 TH.RESERVE a p 5 10 => [ 1 4 ]\n 50-51 backup GET a => 9",
	} {
		if finding := Judge(parse(history), 0, Usual); finding.Verdict != Held {
			t.Errorf("%q is judged so: %+v", history, finding)
		}
	}
}

// The first guess at the order of the two SETs is wrong. Only the last read shows that, after every choice of the lost additions.
func TestManyUnknownWritesThatNeverRanAreDecided(t *testing.T) {
	var text strings.Builder
	for i := range 20 {
		fmt.Fprintf(&text, "0-1 TH.ADD a %d => -UNKNOWN\n", 1<<i)
	}
	text.WriteString("2-3 SET b 1 => OK\n 2-4 SET b 2 => OK\n 5-6 SET c 1 => OK\n 7-8 MGET a b => [ nil 1 ]")
	if finding := Judge(parse(text.String()), 0, Usual); finding.Verdict != Held {
		t.Errorf("%+v", finding)
	}
}

// The second SET changes nothing if it comes first, which is where a hasty search puts it.
func TestAWriteThatCouldChangeNothingIsTriedLaterToo(t *testing.T) {
	if finding := Judge(parse("0-1 SET a 1 => OK\n 2-3 SET a 1 => OK\n 2-4 SET a 2 => OK\n 5-6 GET a => 1"), 0, Usual); finding.Verdict != Held {
		t.Errorf("%+v", finding)
	}
}
