package workload_test

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
	"github.com/tallyhouse/tallyhouse/internal/state/account/accounttest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// misbehaviour answers a request in the store's place, and may use the store for that. An empty reply ends the connection.
type misbehaviour func(args []string, do func(...string) string) (reply string)

// runAccounts sends the standard workload, with limits that bite, to a store that misbehaves for the twentieth command of some name.
func runAccounts(t *testing.T, name string, misbehave misbehaviour) *workload.Report {
	return must(workload.Run(t.Context(), accountsConfig(t, name, misbehave))).Report()
}

func accountsConfig(t *testing.T, name string, misbehave misbehaviour) workload.Config {
	store, seen := accounttest.New(), 0
	do := func(args ...string) string { return inRESP(store.Do(time.Now().UnixMilli(), args...)) }
	var mu sync.Mutex
	answer := func(args []string) string {
		mu.Lock()
		defer mu.Unlock()
		if strings.HasPrefix(strings.Join(args, " "), name) {
			if seen++; seen == 20 {
				return misbehave(args, do)
			}
		}
		return do(args...)
	}
	d := &frontEnd{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	t.Cleanup(func() { d.Close() })
	go func() {
		for conn, err := d.Accept(); err == nil; conn, err = d.Accept() {
			go serveWords(conn, answer)
		}
	}()
	c := small("accounts", d)
	c.Spec.Streams[0].HoldMs, c.Spec.Streams[0].Raises, c.Spec.Streams[0].Tiers[2]["tokens/minute"] = 10, 1, 20_000
	return c
}

func serveWords(conn net.Conn, answer func([]string) string) {
	defer conn.Close()
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		var count int
		fmt.Sscanf(lines.Text(), "*%d", &count)
		var args []string
		for len(args) < count && lines.Scan() && lines.Scan() {
			args = append(args, lines.Text())
		}
		reply := answer(args)
		if conn.Write([]byte(reply)); reply == "" {
			return
		}
	}
}

func inRESP(reply command.Reply) (text string) {
	for v, rest, ok := reply.Next(); ok; v, rest, ok = rest.Next() {
		switch v.Type {
		case command.TypeStatus:
			text += fmt.Sprintf("+%s\r\n", v.Bytes)
		case command.TypeError:
			text += fmt.Sprintf("-ERR %s\r\n", v.Bytes)
		case command.TypeInt:
			text += fmt.Sprintf(":%d\r\n", v.Int)
		case command.TypeBulk:
			text += fmt.Sprintf("$%d\r\n%s\r\n", len(v.Bytes), v.Bytes)
		case command.TypeNil:
			text += "$-1\r\n"
		default:
			text += fmt.Sprintf("*%d\r\n", v.Int)
		}
	}
	return text
}

func TestAccountsStayExactWhenAReplyIsLost(t *testing.T) {
	for _, name := range []string{"TH.BEGIN", "TH.END", "TH.GRANT"} {
		for _, runs := range []bool{false, true} {
			t.Run(fmt.Sprint(name, runs), func(t *testing.T) {
				t.Parallel()
				report := runAccounts(t, name, func(args []string, do func(...string) string) string {
					if runs {
						do(args...)
					}
					return ""
				})
				if err := report.Err(); err != nil || report.Audit.Keys != 301 || report.Audit.Leeway != 0 || report.Reconnects == 0 && name != "TH.GRANT" {
					t.Errorf("%v after %d reconnects; the audit is %+v", err, report.Reconnects, report.Audit)
				}
			})
		}
	}
}

// One connection keeps the search short however slow the machine is.
func TestCheckJudgesARecordOfAccounts(t *testing.T) {
	for reply, wrong := range map[string]int64{"": 0, ":0\r\n": 1} {
		c := accountsConfig(t, "TH.END", func([]string, func(...string) string) string { return reply })
		c.Spec.Connections, c.Threads, c.Spec.Phases[0].Rate = 1, 1, 1000
		if _, verdict := judged(t, c); verdict.Customers != 301 || verdict.Wrong != wrong || verdict.Undecided != 0 {
			t.Errorf("an END that does not run gets %q, and the verdict is %+v", reply, verdict)
		}
	}
}

func TestEachMistakeInAccountsIsCaught(t *testing.T) {
	also := func(extra func(args []string) []string) misbehaviour {
		return func(args []string, do func(...string) string) string {
			do(extra(args)...)
			return do(args...)
		}
	}
	instead := func(reply string) misbehaviour {
		return func([]string, func(...string) string) string { return reply }
	}
	for _, c := range []struct {
		mistake, name, want string
		misbehave           misbehaviour
	}{
		{"more tokens", "TH.END org:", "of org: moved", also(func(a []string) []string { return []string{a[0], a[1], "x", "tokens", "1", "cost", "2"} })},
		{"a higher cost", "TH.END", "has paid in all", also(func(a []string) []string { return []string{a[0], a[1], "x", "cost", "1"} })},
		{"another request", "TH.BEGIN org:", "the requests of org:", also(func(a []string) []string { return []string{"TH.CHARGE", a[1]} })},
		{"a second grant", "TH.GRANT", "has topped_up", also(func(a []string) []string { return []string{a[0], a[1], "x", "-1"} })},
		{"a forgotten call", "TH.END", `got ":2`, instead(":2\r\n")},
		{"a limit that nobody set", "TH.BEGIN", "wrong answers", instead("*5\r\n:0\r\n$10\r\ntokens/day\r\n:1\r\n:5\r\n:0\r\n")},
		{"a lost customer", "TH.ACCOUNT GET", "has totals", instead("$-1\r\n")},
		{"a wrong balance", "TH.ACCOUNT GET", "has balance", func(a []string, do func(...string) string) string {
			return strings.Replace(do(a...), "\nbalance\r\n:1", "\nbalance\r\n:2", 1)
		}},
	} {
		t.Run(c.mistake, func(t *testing.T) {
			t.Parallel()
			if err := runAccounts(t, c.name, c.misbehave).Err(); err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v", err)
			}
		})
	}
}
