package syntax

import (
	"bytes"
	"strings"
	"testing"
)

func TestABadArgumentOfAJointCommandIsNamed(t *testing.T) {
	for line, want := range map[string]string{
		"TH.HOLD r DEBIT b 1":                      "ERR ttl_ms is not an integer",
		"TH.HOLD r 0 DEBIT b 1":                    "ERR ttl_ms must be 1 to",
		"TH.HOLD r 9 DEBIT":                        "ERR check 1: key is missing",
		"TH.HOLD r 9 DEBIT b -1":                   "ERR check 1: the amount must not be negative",
		"TH.HOLD r 9 DEBIT b 1 RESERVE c h 1 9":    "ERR check 2: it must start with DEBIT, SPEND, TAKE, WINDOW or SLIDE, not 'RESERVE'",
		"TH.HOLD r 9 DEBIT b 1 WINDOW w 1 5":       "ERR check 2: period_ms is missing",
		"TH.HOLD r 9 TAKE t 1 5 9 BURST many":      "ERR check 1: BURST is not an integer",
		"TH.CLOSE r DEBIT b 1 DEBIT c 1 DEBIT b 1": "ERR checks 1 and 3 have the same key",
		"TH.HOLD r 9 SPEND a 1 THEN b DEBIT c":     "ERR check 2: n is missing",
		"TH.HOLD r 9 SPEND a 1 THEN b DEBIT c -1":  "ERR check 2: the amount must not be negative",
		"TH.HOLD r 9 SPEND a 1 THEN b DEBIT b 1":   "ERR checks 1 and 2 have the same key",
		"TH.SPEND a many":                          "ERR n is not an integer",
		"TH.SPEND a -1":                            "ERR the amount must not be negative",
		"TH.SPEND a 1 PLAN":                        "ERR the name after PLAN is missing",
		"TH.SPEND a 1 PLAN pro@":                   "ERR a plan must be given as name or name@calendar",
		"TH.SPEND a 1 PLAN p PLAN q":               "ERR a key takes one PLAN",
		"TH.SPEND a 1 THEN":                        "ERR the key after THEN is missing",
		"TH.SPEND a 1 THEN a":                      "ERR a SPEND names one key twice",
		"TH.SPEND a 1 OVERDRAFT 5":                 "ERR expected PLAN, THEN or UPTO, not 'OVERDRAFT'",
		"TH.SPEND a 1 THEN b THEN c THEN d THEN e THEN f THEN g THEN h THEN i": "ERR a SPEND draws on 1 to 8 keys",
		"TH.CLOSE r KEEP 5 DEBIT b 1":                                          "ERR KEEP must be 30000 to",
		"TH.CLOSE r KEEP 30000":                                                "ERR 'th.close' takes 1 to 64 checks",
		"TH.ONCE id 9 TH.CLOSE r DEBIT b 1":                                    "ERR 'th.close' is not allowed inside 'th.once'",
	} {
		args := bytes.Fields([]byte(line))
		if c, err := new(Translator).Translate(Lookup(args[0]), args[1:], nil); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%s gives %v, %v", line, c, err)
		}
	}
}
