package auth

import (
	"strconv"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// drawCommand uses the whole encoding, as a native client could: that includes
// forced charges and refunds, which RESP cannot express.
func drawCommand(t *rapid.T) command.Command {
	small := rapid.Int64Range(-3, 3)
	op := command.Op{
		Kind:  command.Kind(rapid.IntRange(int(command.KindAdd), int(command.OpKindsEnd)-1).Draw(t, "kind")),
		Flags: rapid.SampledFrom([]command.Flags{0, 0, command.FlagRefund, command.FlagForce, command.FlagXX, command.FlagAt}).Draw(t, "flags"),
		Key:   []byte(rapid.SampledFrom([]string{"mine:budget", "mine:budget", "theirs:budget"}).Draw(t, "key")),
		Hold:  []byte("h"), N: small.Draw(t, "n"), TTLMs: small.Draw(t, "ttl"), Limit: 5, PeriodMs: 1000,
	}
	harmless := command.Op{Kind: command.KindDebit, Key: []byte("mine:other")}
	switch form := rapid.SampledFrom([]command.Kind{0, command.KindAll, command.KindMulti, command.KindOnce, command.KindNumbered}).Draw(t, "form"); form {
	case command.KindAll, command.KindMulti:
		return op.Append(harmless.Append(command.AppendGroup(nil, form, 2)))
	case command.KindOnce:
		return op.Append(command.AppendOnce(nil, []byte("mine:id"), 1))
	case command.KindNumbered:
		session := command.OwnerOf(rapid.SampledFrom([]string{"spender", "reader"}).Draw(t, "owner")).NewSessionID(command.Time(time.Now().UnixNano()), rapid.Uint64().Draw(t, "session"))
		return command.AppendNumbered(nil, op.Append(nil), session, 1, 0).Strict()
	}
	return op.Append(nil)
}

// This judges Allow by what the state machine does, not by a second list of
// which commands are dangerous.
func TestWhatIsAllowedCannotRaiseOrEndABudget(t *testing.T) {
	users := must(LoadUsers(usersFile(t,
		"{name: spender, role: spend, prefixes: ['mine:'], secret_file: s}",
		"{name: reader, role: read, prefixes: ['mine:'], secret_file: s}")))
	charged := 0
	rapid.Check(t, func(t *rapid.T) {
		now := time.Now()
		store := submittest.New(submittest.Options{Now: func() time.Time { return now }})
		balance := func(key string) int {
			value, _, _ := store.Do(command.Op{Kind: command.KindGet, Key: []byte(key)}.Append(nil)).Next()
			n, err := strconv.Atoi(string(value.Bytes))
			if err != nil {
				t.Fatalf("%s is gone", key)
			}
			return n
		}
		for _, key := range []string{"mine:budget", "theirs:budget"} {
			store.Do(command.Op{Kind: command.KindSet, Key: []byte(key), N: 1000}.Append(nil))
		}
		for range 200 {
			user := must(users.Authenticate(rapid.SampledFrom([]string{"spender", "reader"}).Draw(t, "user"), secret))
			cmd := drawCommand(t)
			if cmd.Validate() != nil || user.Allow(cmd) != nil {
				continue
			}
			before := balance("mine:budget")
			store.Do(cmd)
			if rapid.Bool().Draw(t, "release") {
				store.Do(command.Op{Kind: command.KindSettle, Key: []byte("mine:budget"), Hold: []byte("h")}.Append(nil))
			}
			now = now.Add(time.Second) // holds lapse, and any expiry takes effect
			after := balance("mine:budget")
			if after > before || after < before-3 || after != before && user.Name() == "reader" || balance("theirs:budget") != 1000 {
				t.Fatalf("%s ran %v: from %d to %d", user.Name(), cmd, before, after)
			}
			charged += before - after
		}
	})
	if charged == 0 {
		t.Error("nothing was ever allowed to spend")
	}
}

// An edge sends copies of a command to several replicas, whose users files may differ for a moment.
func TestANumberedCallIsNeverLoweredToARead(t *testing.T) {
	users := must(LoadUsers(usersFile(t,
		"{name: spender, role: spend, prefixes: ['mine:'], secret_file: s}",
		"{name: reader, role: read, prefixes: ['mine:'], secret_file: s}")))
	for _, c := range []struct {
		user                        string
		readOnly, numbered, allowed bool
	}{
		{user: "reader", numbered: true},
		{user: "reader", numbered: true, readOnly: true, allowed: true},
		{user: "reader", allowed: true},
		{user: "spender", numbered: true, allowed: true},
	} {
		cmd := command.Call{ReadOnly: c.readOnly}.Append(nil, [][]byte{[]byte("mine:k")})
		if c.numbered {
			cmd = command.AppendNumbered(nil, cmd, command.OwnerOf(c.user).NewSessionID(1e18, 7), 1, 0)
		}
		for range 2 { // a front end may ask again about a command that was denied
			if err := must(users.Authenticate(c.user, secret)).Allow(cmd); (err == nil) != c.allowed {
				t.Errorf("%+v: got %v", c, err)
			}
		}
	}
}

func TestOnlyAKeysAdminReleasesAJointHold(t *testing.T) {
	users := must(LoadUsers(usersFile(t,
		"{name: spender, role: spend, prefixes: [''], secret_file: s}",
		"{name: other, role: admin, prefixes: ['theirs:'], secret_file: s}",
		"{name: admin, role: admin, prefixes: ['mine:'], secret_file: s}")))
	for _, name := range []string{"spender", "other", "admin"} {
		if err := must(users.Authenticate(name, secret)).Allow(command.Release([]byte("theirs:call"), []byte("mine:budget"))); (err == nil) != (name == "admin") {
			t.Errorf("%s gets %v", name, err)
		}
	}
}
