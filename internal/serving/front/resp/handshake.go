package resp

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

//lint:file-ignore ST1005 The texts are Redis's, full stops included.

// redisVersion is the Redis whose behaviour we follow. Clients read it to
// decide which commands and options to use.
const redisVersion = command.RedisVersion

const maxNameBytes = 256

func (r *request) ok() error {
	r.reply.status("OK")
	return nil
}

func answerHello(r *request, args [][]byte) error {
	protocol := r.protocol()
	if len(args) > 0 {
		var ok bool
		if protocol, ok = syntax.ParseInt(args[0]); !ok {
			return errors.New("ERR Protocol version is not an integer or out of range")
		}
		if protocol != 2 && protocol != 3 {
			return errors.New("NOPROTO unsupported protocol version")
		}
		args = args[1:]
	}
	if err := helloOptions(r, args); err != nil {
		return err
	}
	r.resp3, r.reply.resp3 = protocol == 3, protocol == 3
	describeServer(r)
	return nil
}

func (c *client) protocol() int64 {
	if c.resp3 {
		return 3
	}
	return 2
}

// helloOptions changes nothing unless all of them are good.
func helloOptions(r *request, args [][]byte) error {
	var credential [][]byte
	name := []byte(r.name)
	for len(args) > 0 {
		switch {
		case syntax.Is(args[0], "AUTH") && len(args) >= 3:
			credential, args = args[1:3], args[3:]
		case syntax.Is(args[0], "SETNAME") && len(args) >= 2:
			name, args = args[1], args[2:]
		default:
			return fmt.Errorf("ERR Syntax error in HELLO option '%s'", syntax.Clip(args[0]))
		}
	}
	if err := checkName(name); err != nil {
		return err
	}
	if credential != nil {
		if err := login(r, credential[0], credential[1]); err != nil {
			return err
		}
	}
	if !r.user.Valid() {
		return errors.New("NOAUTH HELLO must be called with the client already authenticated, or as HELLO <proto> AUTH <user> <pass>")
	}
	r.name = string(name)
	return nil
}

func describeServer(r *request) {
	out := &r.reply
	out.pairs(7)
	out.pair("server", "tallyhouse")
	out.pair("version", redisVersion)
	out.text("proto")
	out.integer(r.protocol())
	out.text("id")
	out.integer(int64(r.id))
	// To a Redis client, every replica and edge is a master: it takes writes.
	out.pair("mode", "standalone")
	out.pair("role", "master")
	out.text("modules")
	out.array(0)
}

func answerAuth(r *request, args [][]byte) error {
	var name []byte
	switch len(args) {
	case 1:
	case 2:
		name = args[0]
	default:
		return syntax.ErrSyntax
	}
	if err := login(r, name, args[len(args)-1]); err != nil {
		return err
	}
	return r.ok()
}

// login leaves the user as it was if it fails, as Redis does.
func login(r *request, name, secret []byte) error {
	user, err := r.server.config.Users.Authenticate(string(name), string(secret))
	if err != nil {
		r.server.count.authFailures.Add(1)
		auth.AuditLogin(r.server.config.Audit, r.caller(""), err)
		return err
	}
	if err := welcome(r, user); err != nil {
		auth.AuditLogin(r.server.config.Audit, r.caller(user.Name()), err)
		return err
	}
	return nil
}

func answerClient(r *request, args [][]byte) error {
	switch sub := args[0]; {
	case syntax.Is(sub, "ID") && len(args) == 1:
		r.reply.integer(int64(r.id))
	case syntax.Is(sub, "INFO") && len(args) == 1:
		r.reply.prose(r.description() + "\n")
	case syntax.Is(sub, "LIST"):
		return listClients(r, args[1:])
	case syntax.Is(sub, "KILL") && len(args) > 1:
		return killClients(r, args[1:])
	case syntax.Is(sub, "GETNAME") && len(args) == 1 && r.name == "":
		r.reply.null()
	case syntax.Is(sub, "GETNAME") && len(args) == 1:
		r.reply.text(r.name)
	case syntax.Is(sub, "SETNAME") && len(args) == 2:
		if err := checkName(args[1]); err != nil {
			return err
		}
		r.name = string(args[1])
		return r.ok()
	case syntax.Is(sub, "SETINFO") && len(args) == 3:
		return r.ok()
	case syntax.Is(sub, "TRACKING") && len(args) == 2 && syntax.Is(args[1], "OFF"):
		return r.ok()
	case syntax.Is(sub, "TRACKING") || syntax.Is(sub, "CACHING"):
		// Some clients hide this error behind one of their own, or only try again.
		r.server.cachingRefused.Do(func() {
			r.server.config.Log.Warn("a client has asked for client-side caching", "client", r.socket.RemoteAddr(), "reply", errNoCaching)
		})
		return errNoCaching
	default:
		// This is also the answer to MAINT_NOTIFICATIONS, which clients probe for.
		return errSubcommand("CLIENT", sub, "ID, INFO, LIST, KILL, GETNAME, SETNAME and SETINFO")
	}
	return nil
}

func checkName(name []byte) error {
	switch {
	case len(name) > maxNameBytes:
		return fmt.Errorf("ERR Client names are at most %d bytes long.", maxNameBytes)
	case slices.ContainsFunc(name, func(c byte) bool { return c < '!' || c > '~' }):
		return errors.New("ERR Client names cannot contain spaces, newlines or special characters.")
	}
	return nil
}

func answerPing(r *request, args [][]byte) error {
	switch {
	case len(args) > 1:
		return syntax.ErrArity("ping")
	case !r.resp3 && r.subscriptions.count() > 0:
		r.reply.texts("pong", string(slices.Concat(args...)))
	case len(args) == 1:
		r.reply.bulk(args[0])
	default:
		r.reply.status("PONG")
	}
	return nil
}

func answerEcho(r *request, args [][]byte) error {
	r.reply.bulk(args[0])
	return nil
}

func answerSelect(r *request, args [][]byte) error {
	index, ok := syntax.ParseInt(args[0])
	switch {
	case !ok:
		return syntax.ErrNotInteger
	case index < 0 || index >= command.Databases:
		return errors.New("ERR DB index is out of range")
	}
	r.database, r.prefix = int(index), command.DatabasePrefix(int(index))
	r.calls.Prefix = r.prefix
	return r.ok()
}

func answerTime(r *request, _ [][]byte) error {
	browser := r.server.config.Browser
	knew, now := browser.KnowsTime(), browser.Now()
	if !knew || !browser.KnowsTime() { // a replica may have begun to load in between
		return errors.New("LOADING this process does not have the cluster's time yet")
	}
	r.reply.texts(strconv.FormatInt(now.Unix(), 10), strconv.Itoa(now.Nanosecond()/1000))
	return nil
}

func answerQuit(r *request, _ [][]byte) error {
	r.advance(finishing)
	return r.ok()
}

func answerNative(r *request, _ [][]byte) error {
	if r.server.config.Native == nil {
		return errors.New("ERR TH.NATIVE is not served here: connect to a replica")
	}
	r.advance(switching)
	return r.ok()
}
