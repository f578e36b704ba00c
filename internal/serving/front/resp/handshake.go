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
const redisVersion = "7.2.0"

const maxNameBytes = 256

func (c *conn) ok() error {
	c.reply.status("OK")
	return nil
}

func (c *conn) hello(args [][]byte) error {
	protocol := c.protocol()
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
	if err := c.helloOptions(args); err != nil {
		return err
	}
	c.reply.resp3 = protocol == 3
	c.describeServer()
	return nil
}

func (c *conn) protocol() int64 {
	if c.reply.resp3 {
		return 3
	}
	return 2
}

// helloOptions changes nothing unless all of them are good.
func (c *conn) helloOptions(args [][]byte) error {
	var credential [][]byte
	name := []byte(c.name)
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
		if err := c.login(credential[0], credential[1]); err != nil {
			return err
		}
	}
	if !c.user.Valid() {
		return errors.New("NOAUTH HELLO must be called with the client already authenticated, or as HELLO <proto> AUTH <user> <pass>")
	}
	c.name = string(name)
	return nil
}

func (c *conn) describeServer() {
	r := &c.reply
	r.pairs(7)
	r.pair("server", "tallyhouse")
	r.pair("version", redisVersion)
	r.text("proto")
	r.integer(c.protocol())
	r.text("id")
	r.integer(int64(c.id))
	// To a Redis client, every replica and edge is a master: it takes writes.
	r.pair("mode", "standalone")
	r.pair("role", "master")
	r.text("modules")
	r.array(0)
}

func (c *conn) auth(args [][]byte) error {
	var name []byte
	switch len(args) {
	case 1:
	case 2:
		name = args[0]
	default:
		return syntax.ErrSyntax
	}
	if err := c.login(name, args[len(args)-1]); err != nil {
		return err
	}
	return c.ok()
}

// login leaves the user as it was if it fails, as Redis does.
func (c *conn) login(name, secret []byte) error {
	user, err := c.server.config.Users.Authenticate(string(name), string(secret))
	if err != nil {
		c.server.count.authFailures.Add(1)
		auth.AuditLogin(c.server.config.Audit, c.caller(""), err)
		return err
	}
	if err := c.welcome(user); err != nil {
		auth.AuditLogin(c.server.config.Audit, c.caller(user.Name()), err)
		return err
	}
	return nil
}

func (c *conn) client(args [][]byte) error {
	switch sub := args[0]; {
	case syntax.Is(sub, "ID") && len(args) == 1:
		c.reply.integer(int64(c.id))
	case syntax.Is(sub, "INFO") && len(args) == 1:
		c.reply.prose(c.description() + "\n")
	case syntax.Is(sub, "LIST"):
		return c.listClients(args[1:])
	case syntax.Is(sub, "KILL") && len(args) > 1:
		return c.killClients(args[1:])
	case syntax.Is(sub, "GETNAME") && len(args) == 1 && c.name == "":
		c.reply.null()
	case syntax.Is(sub, "GETNAME") && len(args) == 1:
		c.reply.text(c.name)
	case syntax.Is(sub, "SETNAME") && len(args) == 2:
		if err := checkName(args[1]); err != nil {
			return err
		}
		c.name = string(args[1])
		return c.ok()
	case syntax.Is(sub, "SETINFO") && len(args) == 3:
		return c.ok()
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

func (c *conn) ping(args [][]byte) error {
	switch len(args) {
	case 0:
		c.reply.status("PONG")
		return nil
	case 1:
		return c.echo(args)
	}
	return syntax.ErrArity("ping")
}

func (c *conn) echo(args [][]byte) error {
	c.reply.bulk(args[0])
	return nil
}

func (c *conn) selectDB(args [][]byte) error {
	index, ok := syntax.ParseInt(args[0])
	switch {
	case !ok:
		return syntax.ErrNotInteger
	case index < 0 || index >= command.Databases:
		return errors.New("ERR DB index is out of range")
	}
	c.database, c.calls.Prefix = int(index), command.DatabasePrefix(int(index))
	return c.ok()
}

func (c *conn) time([][]byte) error {
	now := c.server.config.Browser.Now()
	c.reply.texts(strconv.FormatInt(now.Unix(), 10), strconv.Itoa(now.Nanosecond()/1000))
	return nil
}

func (c *conn) quit([][]byte) error {
	c.advance(finishing)
	return c.ok()
}

func (c *conn) native([][]byte) error {
	if c.server.config.Native == nil {
		return errors.New("ERR TH.NATIVE is not served here: connect to a replica")
	}
	c.advance(switching)
	return c.ok()
}
