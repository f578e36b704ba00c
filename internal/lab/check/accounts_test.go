package check

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"
)

func verdict(granted int, limit string, level, wait, available int) string {
	return "*5\r\n" + Int(int64(granted)) + Bulk(limit) + Int(int64(level)) + Int(int64(wait)) + Int(int64(available))
}

func granted(available int) string { return verdict(1, "", 0, 0, available) }

// An exchange lasts from and to so many milliseconds after some midnight.
type exchange struct {
	from, to     int64
	words, reply string
}

func accountOps(customer string, exchanges ...exchange) (ops []Op) {
	midnight := time.Date(2027, 1, 10, 0, 0, 0, 0, time.UTC).UnixNano()
	for _, e := range exchanges {
		words, conn := strings.CutPrefix(strings.ReplaceAll(e.words, "$", customer), "|")
		ops = append(ops, Op{Conn: uint64(bit(conn)), Args: strings.Fields(words), Reply: e.reply, Call: midnight + e.from*1e6, Return: midnight + e.to*1e6})
	}
	return ops
}

func TestAccounts(t *testing.T) {
	const lost, refused = "", "-TRYAGAIN: overloaded\r\n"
	opening := []exchange{{10, 11, "TH.TIER SET pro allowance 100 lease 1000", OK}, {12, 13, "TH.ACCOUNT SET $ tier pro every 10000", OK}}
	for name, c := range map[string]struct {
		then []exchange
		want error
	}{
		"charges that overlap":             {[]exchange{{20, 30, "TH.CHARGE $ cost 1", granted(97)}, {21, 31, "TH.CHARGE $/a cost 2", granted(98)}}, nil},
		"charges out of order":             {[]exchange{{20, 21, "TH.CHARGE $ cost 1", granted(97)}, {30, 31, "TH.CHARGE $/a cost 2", granted(98)}}, ErrWrong},
		"a pipeline out of order":          {[]exchange{{20, 30, "|TH.CHARGE $ cost 1", granted(97)}, {20, 30, "|TH.CHARGE $/a cost 2", granted(98)}}, ErrWrong},
		"a lost charge that runs late":     {[]exchange{{20, 21, "TH.CHARGE $ cost 5", lost}, {30, 31, "TH.CHARGE $", granted(100)}, {40, 41, "TH.CHARGE $", granted(95)}}, nil},
		"a lost charge that runs twice":    {[]exchange{{20, 21, "TH.CHARGE $ cost 5", lost}, {40, 41, "TH.CHARGE $", granted(90)}}, ErrWrong},
		"a refused charge that runs":       {[]exchange{{20, 21, "TH.CHARGE $ cost 5", refused}, {40, 41, "TH.CHARGE $", granted(95)}}, ErrWrong},
		"an end that counts twice":         {[]exchange{{20, 21, "TH.END $ x cost 5", Int(2)}, {40, 41, "TH.END $ x cost 5", Int(2)}}, ErrWrong},
		"a tier that has changed":          {[]exchange{{20, 21, "TH.TIER SET pro allowance 7", OK}, {30, 31, "TH.CHARGE $", granted(7)}}, nil},
		"a tier that is stale":             {[]exchange{{20, 21, "TH.TIER SET pro allowance 7", OK}, {30, 31, "TH.CHARGE $", granted(100)}}, ErrWrong},
		"a call that lapses in a slow try": {[]exchange{{20, 21, "TH.BEGIN $ x cost 5", granted(95)}, {1900, 2100, "TH.END $ x", Int(2)}}, nil},
		"a call that lapses early":         {[]exchange{{20, 21, "TH.BEGIN $ x cost 5", granted(95)}, {1900, 1990, "TH.END $ x", Int(2)}}, ErrWrong},
		"a lost charge in a later period":  {[]exchange{{20, 21, "TH.CHARGE $ cost 5", lost}, {60_500, 60_501, "TH.CHARGE $", granted(95)}}, nil},
		"a true wait":                      {[]exchange{{20, 21, "TH.CHARGE $ cost 99", granted(1)}, {30, 40, "TH.CHARGE $ cost 2", verdict(0, "money", 1, 9965, 1)}}, nil},
		"a false wait":                     {[]exchange{{20, 21, "TH.CHARGE $ cost 99", granted(1)}, {30, 40, "TH.CHARGE $ cost 2", verdict(0, "money", 1, 9900, 1)}}, ErrWrong},
		"a bucket that has refilled":       {[]exchange{{14, 15, "TH.ACCOUNT SET $ units/second 10", OK}, {20, 21, "TH.CHARGE $ units 10", granted(100)}, {30, 600, "TH.CHARGE $ units 5", granted(100)}}, nil},
		"a bucket that grants too much":    {[]exchange{{14, 15, "TH.ACCOUNT SET $ units/second 10", OK}, {20, 21, "TH.CHARGE $ units 10", granted(100)}, {30, 400, "TH.CHARGE $ units 5", granted(100)}}, ErrWrong},
		"a tier as it was set":             {[]exchange{{20, 21, "TH.TIER GET pro", "*4\r\n" + Bulk("allowance") + Bulk("100") + Bulk("lease") + Bulk("1000")}}, nil},
		"a tier that is gone":              {[]exchange{{20, 21, "TH.TIER GET pro", Null}}, ErrWrong},
		"a listing":                        {[]exchange{{20, 21, "TH.TIER LIST", "*0\r\n"}}, ErrUndecided},
	} {
		report := Recording(accountOps("acme", append(opening[:2:2], c.then...)...), Options{})
		if err := report.Err(); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

// An outage may lengthen a lease, but not for a customer who is answered at once all the time.
func TestOnlyAnOutageExplainsACallThatDoesNotLapse(t *testing.T) {
	const lost, refused, silent = "", "-TRYAGAIN: overloaded\r\n", "no command"
	for name, c := range map[string]struct {
		// inTheMidst is the reply from the second second to the eighth.
		inTheMidst string
		lapsesAt   int64
		want       error
	}{
		"it never lapses":             {granted(95), 10_000, ErrWrong},
		"it lapses in time":           {granted(95), 2000, nil},
		"an election that nobody saw": {granted(95), 4000, nil},
		"silence":                     {silent, 10_000, nil},
		"refusals":                    {refused, 10_000, nil},
		"lost replies":                {lost, 10_000, nil},
	} {
		record := []exchange{{10, 11, "TH.ACCOUNT SET $ allowance 100 lease 1000", OK}, {20, 21, "TH.BEGIN $ x cost 5", granted(95)}}
		for at := int64(500); at < 10_000; at += 500 {
			reply := granted(95)
			if at >= c.lapsesAt {
				reply = granted(100)
			} else if at > 1000 && at < 8000 {
				reply = c.inTheMidst
			}
			if reply != silent {
				record = append(record, exchange{at, at + 1, "TH.CHARGE $", reply})
			}
		}
		report := Recording(accountOps("acme", record...), Options{})
		if err := report.Err(); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestEveryShardKnowsTheTiers(t *testing.T) {
	ops := accountOps("", exchange{10, 11, "TH.TIER SET pro allowance 100", OK})
	for i := range 100 {
		ops = append(ops, accountOps(fmt.Sprint("c", i), exchange{12, 13, "TH.ACCOUNT SET $ tier pro", OK},
			exchange{20, 21, "TH.BEGIN $/a x cost 5", granted(95)}, exchange{30, 31, "TH.END $/a x", Int(1)}, exchange{20, 21, "INCR $", Int(1)})...)
	}
	report, err := Files(t.Context(), []string{writeRecord(t, 0, ops)}, FileOptions{ShardOps: 20})
	if err != nil || report.Err() != nil || report.Commands != 401 || report.Customers != 100 || report.Keys != 100 {
		t.Fatalf("%+v, %v", report, err)
	}
}
