package auth

import (
	"strings"
	"testing"
)

func TestPlansWithoutACommaAreRefused(t *testing.T) {
	_, err := LoadUsers(usersFile(t, "{name: ann, role: spend, secret_file: s, plans: [free pro]}"))
	if err == nil || !strings.Contains(err.Error(), ":2: an item of plans has a space") {
		t.Error(err)
	}
	must(LoadUsers(usersFile(t, "{name: ann, role: spend, secret_file: s, plans: ['free pro', team]}")))
}
