package auth

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestEmptyPrefixesGrantNothing(t *testing.T) {
	for _, prefixes := range []string{"", "\n  # - 'acme:'", " []", " null", " ~", "\n  - # 'acme:'"} {
		for _, role := range []string{"read", "spend", "admin"} {
			users := must(LoadUsers(usersFile(t, "name: ann\n  secret_file: s\n  owns: ['own:']\n  role: "+role+"\n  prefixes:"+prefixes)))
			ann := must(users.Authenticate("ann", secret))
			if ann.Sees([]byte("globex:budget")) || ann.IsAdmin() || !ann.Sees([]byte("own:count")) {
				t.Errorf("role %s with prefixes:%s has more or less than what it owns", role, prefixes)
			}
		}
	}
}

func TestPrefixesLeftOutGrantEveryKeyWithAWarning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		users := must(LoadUsers(usersFile(t,
			"{name: forgetful, role: spend, secret_file: s}",
			"{name: deliberate, role: spend, prefixes: [''], secret_file: s}",
			"{name: root, role: admin, secret_file: s}")))
		if !must(users.Authenticate("forgetful", secret)).Sees([]byte("any")) {
			t.Error("a user without prefixes lacks a key")
		}
		var log strings.Builder
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		Watch(ctx, slog.New(slog.NewTextHandler(&log, nil)), nil, time.Second, users)
		for name, want := range map[string]int{"forgetful": 1, "deliberate": 0, "root": 0} {
			if got := strings.Count(log.String(), name); got != want {
				t.Errorf("%d warnings about %s: %s", got, name, &log)
			}
		}
	})
}

func TestAPrefixThatLooksLikeAListGetsAWarning(t *testing.T) {
	users := must(LoadUsers(usersFile(t, "{name: ann, role: admin, prefixes: ['acme:, globex:'], secret_file: s}\ntenants: [{name: t, prefixes: ['t: ']}]")))
	if warning := users.Warning(); !strings.Contains(warning, `"acme:, globex:"`) || !strings.Contains(warning, `"t: "`) {
		t.Errorf("the warning is %q", warning)
	}
}
