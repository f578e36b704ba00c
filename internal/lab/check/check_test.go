package check

import (
	"errors"
	"strconv"
	"strings"
	"testing"
)

// story parses lines of the form "call return conn | command | reply", with
// times in milliseconds. Two or more numbers in a reply are an array, "=5" is a
// string, and "?" is a lost reply.
func story(text string) (ops []Op) {
	for line := range strings.Lines(strings.TrimSpace(text)) {
		parts := strings.Split(line, "|")
		head := numbers(parts[0])
		op := Op{Call: head[0] * 1e6, Return: head[1] * 1e6, Conn: uint64(head[2]), Args: strings.Fields(parts[1])}
		inner := strings.Split(parts[2], ",")
		for _, r := range inner {
			op.Reply += encodeReply(strings.TrimSpace(r))
		}
		if len(inner) > 1 {
			op.Reply = "*" + strconv.Itoa(len(inner)) + "\r\n" + op.Reply
		}
		ops = append(ops, op)
	}
	return ops
}

func numbers(text string) (out []int64) {
	for _, word := range strings.Fields(text) {
		n, _ := strconv.ParseInt(word, 10, 64)
		out = append(out, n)
	}
	return out
}

func encodeReply(r string) string {
	switch {
	case r == "?":
		return ""
	case r == "OK":
		return OK
	case r == "nil":
		return Null
	case r[0] == '=':
		return Bulk(r[1:])
	case r[0] >= 'A':
		return "-" + r + "\r\n"
	case strings.Contains(r, " "):
		return Ints(numbers(r)...)
	}
	return Int(numbers(r)[0])
}

// Each story is right as told, and wrong with its last reply replaced.
var stories = []struct{ name, text, wrong string }{
	{"double charge", `
		1 2 1 | SET k 10 | OK
		3 4 1 | TH.DEBIT k 3 | ?
		5 6 2 | GET k | =7`, "=4"},
	{"a repeated joint hold that charges", `
		1 2 1 | SET k 10 | OK
		3 4 1 | TH.HOLD r 900 DEBIT k 3 | ?
		5 6 2 | TH.HOLD r 900 DEBIT k 4 | 1, 1 6`, "1, 1 3"},
	{"a refused raise that drops its hold", `
		1 2 1 | SET k 10 | OK
		3 4 1 | TH.HOLD r 900 DEBIT k 3 | 1, 1 7
		5 6 1 | TH.HOLD r 900 DEBIT k 30 | 0, 0 7
		7 8 1 | GET k | =7`, "=10"},
	{"a close that charges twice", `
		1 2 1 | SET k 10 | OK
		3 4 1 | TH.CLOSE r DEBIT k 3 | ?
		5 6 2 | TH.CLOSE r DEBIT k 3 | 0, 1 7
		7 8 2 | GET k | =7`, "=4"},
	{"a receipt that shows what never was", `
		1 2 1 | SET k 10 | OK
		3 4 1 | TH.CLOSE r DEBIT k 3 | ?
		5 6 2 | TH.DEBIT k 1 | 1 6
		7 8 2 | TH.CLOSE r DEBIT k 3 | 0, 1 7`, "0, 1 6"},
	{"a lost close that runs again once its receipt has ended", `
		1 2 1 | SET k 10 | OK
		3 4 1 | TH.CLOSE r KEEP 20 DEBIT k 3 | ?
		5 6 2 | TH.CLOSE r KEEP 20 DEBIT k 3 | 0, 1 7
		50 51 2 | GET k | =4`, "=1"},
	{"a close that gets both the lapse and the refund", `
		1 2 1 | SET k 10 | OK
		3 4 1 | TH.HOLD r 10 DEBIT k 6 | 1, 1 4
		5 20 1 | TH.CLOSE r DEBIT k 2 | 1, 1 8`, "1, 1 10"},
	{"a close that is free after the lapse", `
		1 2 1 | SET k 10 | OK
		3 4 1 | TH.HOLD r 10 DEBIT k 6 | 1, 1 4
		50 51 1 | TH.CLOSE r DEBIT k 2 | 0, 1 8`, "0, 1 10"},
	{"a closed joint hold that opens again", `
		1 2 1 | SET k 10 | OK
		3 4 1 | TH.HOLD r 900 DEBIT k 6 | ?
		5 6 2 | TH.CLOSE r DEBIT k 2 | 0, 1 8
		7 8 2 | GET k | =8`, "=2"},
	{"a refund into a later window", `
		10 10 1 | TH.HOLD r 900 WINDOW w 6 9 100 | 1, 1 3 0 90
		110 110 1 | TH.WINDOW w 7 9 100 | 1 2 0 90
		120 120 1 | TH.CLOSE r WINDOW w 1 9 100 | 1, 1 2 0 80`, "1, 1 7 0 80"},
	{"a refund of tokens that were regained", `
		10 10 1 | TH.HOLD r 9000 TAKE t 10 10 1000 | 1, 1 0 0 1000
		460 460 1 | TH.TAKE t 4 10 1000 | 1 0 0 950
		460 460 1 | TH.CLOSE r TAKE t 0 10 1000 | 1, 1 6 0 400`, "1, 1 10 0 0"},
	{"one key of two with one expiry", `
		1 2 1 | SET x 1 PXAT 50 | OK
		1 2 1 | SET y 1 PXAT 50 | OK
		45 55 2 | EXISTS x y | 2`, "1"},
	{"lost acknowledgement", `
		1 2 1 | TH.ADD k 5 | OK
		3 4 2 | TH.ADD k 2 | OK
		5 6 3 | GET k | =7`, "=5"},
	{"stale read", `
		1 9 1 | INCR k | 1
		2 3 2 | GET k | =1
		4 5 3 | GET k | =1`, "nil"},
	{"overspend", `
		1 2 1 | SET k 5 | OK
		3 9 1 | TH.DEBIT k 4 | 1 1
		3 9 2 | TH.DEBIT k 4 | 0 1`, "1 1"},
	{"a shed command ran", `
		1 2 1 | TH.ADD k 5 | TRYAGAIN
		3 4 1 | GET k | nil`, "=5"},
	{"an unknown command runs late, but stays run", `
		1 2 1 | TH.ADD k 5 | UNKNOWN
		3 4 1 | GET k | nil
		5 6 1 | GET k | =5
		7 8 1 | GET k | =5`, "nil"},
	{"a connection's order", `
		1 9 1 | SET k 1 | OK
		1 9 1 | GET k | =1`, "nil"},
	{"sums past 64 bits", `
		1 2 1 | TH.ADD k 9223372036854775807 | OK
		1 2 2 | TH.ADD k 2 | OK
		3 4 1 | GET k | =9223372036854775809`, "=-9223372036854775807"},
	{"early expiry", `
		1 2 1 | SET k 1 PX 100 | OK
		50 51 1 | GET k | =1`, "nil"},
	{"late expiry", `
		1 2 1 | SET k 1 PX 100 | OK
		3 4 1 | PTTL k | 98
		150 151 1 | INCR k | 1`, "2"},
	{"resurrection", `
		1 50 1 | SET k 1 PX 100 | OK
		110 111 1 | GET k | nil
		120 121 1 | GET k | nil`, "=1"},
	{"a hold lapses", `
		1 2 1 | SET k 10 | OK
		3 4 1 | TH.RESERVE k h 6 100 | 1 4
		5 6 1 | TH.RESERVE k h 6 100 | 1 4
		200 201 1 | TH.SETTLE k h 1 | 0 10`, "1 9"},
	{"a repeat for more than is held", `
		1 2 1 | SET k 10 | OK
		3 4 1 | TH.RESERVE k h 6 100 | 1 4
		5 6 1 | TH.RESERVE k h 7 100 | 0 4`, "1 4"},
	{"a stranded reserve opens a settled hold", `
		1 2 1 | SET k 10 | OK
		3 4 2 | TH.RESERVE k h 6 9000 | ?
		5 6 1 | TH.RESERVE k h 6 9000 | 1 4
		7 8 1 | TH.SETTLE k h 1 | 1 9
		9 10 1 | DEL k | 1
		11 12 1 | SET k 9 | OK
		13 14 1 | GET k | =9`, "=3"},
	{"a repeated TH.ALL charges again", `
		1 2 1 | MSET k 10 j 10 | OK
		3 4 1 | TH.ALL RESERVE k h 6 9000 DEBIT j 1 | 1, 1 4, 1 9
		5 6 1 | TH.ALL RESERVE k h 6 9000 DEBIT j 1 | ?
		7 8 1 | GET j | =9`, "=8"},
	{"a hold outlives SET", `
		1 2 1 | SET k 10 | OK
		3 4 1 | TH.RESERVE k h 6 100 | 1 4
		5 6 1 | SET k 0 | OK
		7 8 1 | TH.SETTLE k h 8 | 1 -2`, "0 0"},
	{"a bucket empties", `
		0 1 1 | TH.TAKE k 2 2 1000 | 1 0 0 1000
		100 101 1 | TH.TAKE k 1 2 1000 | 0 0 400 900`, "1 0 0 1000"},
	{"a bucket refills", `
		0 1 1 | TH.TAKE k 2 2 1000 | 1 0 0 1000
		600 601 1 | TH.TAKE k 1 2 1000 | 1 0 0 900`, "0 0 100 600"},
	{"redis-cell", `
		0 1 1 | CL.THROTTLE k 15 30 60 | 0 16 15 -1 2
		2 3 1 | CL.THROTTLE k 15 30 60 | 0 16 14 -1 4`, "0 16 15 -1 2"},
	{"a window fills and turns", `
		100 101 1 | TH.WINDOW k 3 4 1000 | 1 1 0 900
		200 201 1 | TH.WINDOW k 2 4 1000 | 0 1 800 800
		1100 1101 1 | TH.WINDOW k 1 4 1000 | 1 3 0 900`, "1 0 0 900"},
	{"wrong type", `
		0 1 1 | TH.TAKE k 1 2 1000 | 1 1 0 500
		2 3 1 | GET k | WRONGTYPE
		900 901 1 | GET k | nil`, "WRONGTYPE"},
	{"a refused TH.ALL charges nothing", `
		1 2 1 | MSET a 5 b 1 | OK
		3 4 1 | TH.ALL DEBIT a 2 DEBIT b 2 | 0, 1 5, 0 1
		5 6 1 | MGET a b | =5, =1`, "=3, =1"},
	{"a lost TH.ALL is not torn", `
		1 2 1 | MSET a 5 b 5 | OK
		3 4 1 | TH.ALL DEBIT a 2 DEBIT b 2 | ?
		5 6 1 | GET a | =3
		7 8 1 | GET b | =3`, "=5"},
	{"a transaction is not torn", `
		1 9 1 | EXEC 2 INCR a 2 INCR b | 1, 1
		2 3 2 | EXISTS a b | 2`, "1"},
	{"a repeat charges nothing", `
		1 2 1 | TH.ONCE x 9000 INCR k | ?
		3 4 2 | TH.ONCE x 9000 INCR k | 1
		5 6 2 | GET k | =1`, "=2"},
	{"a repeat gets the first reply", `
		1 2 1 | TH.ONCE x 9000 INCR k | 1
		3 4 2 | TH.ONCE x 9000 INCR k | 1`, "2"},
	{"an id is forgotten", `
		1 2 1 | TH.ONCE x 10 INCR k | 1
		50 51 2 | TH.ONCE x 10 INCR k | 2`, "1"},
}

func TestStories(t *testing.T) {
	for _, s := range stories {
		t.Run(s.name, func(t *testing.T) {
			report := Recording(story(s.text), Options{})
			if err := report.Err(); err != nil {
				t.Errorf("the right story: %v", err)
			}
			report = Recording(story(s.text[:strings.LastIndex(s.text, "|")+1]+s.wrong), Options{})
			if err := report.Err(); !errors.Is(err, ErrWrong) {
				t.Errorf("the wrong story: %v", err)
			}
		})
	}
}

// oddSumOfEvenAdds is wrong, but a search would have to try every subset to know.
func oddSumOfEvenAdds() []Op {
	var text string
	for i := range 40 {
		text += "1 9 0 | TH.ADD k " + strconv.Itoa((i*i*37%1000-500)*2) + " | OK\n"
	}
	return story(text + "1 9 0 | GET k | =1")
}

func TestGivingUpIsNotAPass(t *testing.T) {
	report := Recording(oddSumOfEvenAdds(), Options{Patience: 1000})
	if err := report.Err(); !errors.Is(err, ErrUndecided) {
		t.Fatalf("got %v", err)
	}
}
