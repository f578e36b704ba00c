package rejoin

import "testing"

func TestWhatEvidenceAFolderIsJudgedBy(t *testing.T) {
	for name, c := range map[string]struct {
		Evidence
		want Verdict
	}{
		"a restart":                          {Evidence{Current: true, Strict: true}, Verified},
		"a reboot":                           {Evidence{Strict: true}, Plausible},
		"a reboot that is vouched for":       {Evidence{Vouched: true, Strict: true}, Verified},
		"an old copy that is vouched for":    {Evidence{BehindMarker: true, Vouched: true, Strict: true}, Distrusted},
		"a lone old copy":                    {Evidence{BehindMarker: true, Lone: true, Strict: true}, Refused},
		"the same, with the loss accepted":   {Evidence{BehindMarker: true, Lone: true}, Plausible},
		"another disk at a voter's address":  {Evidence{Unnamed: true, Current: true}, Distrusted},
		"a named disk that a peer found old": {Evidence{ShownOld: true, Current: true}, Distrusted},
		"a named process":                    {Evidence{NamesProcess: true, ShownOld: true}, Seeded},
	} {
		if got := Judge(c.Evidence); got != c.want {
			t.Errorf("%s: the verdict is %d, want %d", name, got, c.want)
		}
	}
}
