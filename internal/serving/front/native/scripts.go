package native

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// tendScripts loads, finds or flushes them in the background. That takes the place and the room of a scan.
func (c *serverConn) tendScripts(k frame.Kind) error {
	var id, owner uint64
	arguments := []*uint64{&id}
	if k != frame.FlushScripts {
		arguments = append(arguments, &owner)
	}
	if err := c.in.numbers(arguments...); err != nil {
		return err
	}
	if c.in.left > command.MaxCommandBytes || c.Scripts == nil {
		return frame.ErrMalformed
	}
	room := c.allowance.beginScan(c.in.left)
	if c.browsers.Add(1) > maxBrowsers || room < c.in.left {
		c.answerScan(id, room, browsed{err: errors.New("too many scans and commands at once")})
		return nil
	}
	payload := make([]byte, 0, c.in.left)
	for c.in.left > 0 {
		piece, err := c.in.peek()
		if err != nil {
			return err
		}
		payload = append(payload, piece...)
		if err := c.in.skip(len(piece)); err != nil {
			return err
		}
	}
	c.background.Go(func() { c.answerScan(id, room, c.useScripts(k, c.keeperFor(command.Owner(owner)), payload)) })
	return nil
}

// ownerPrefix begins the name of a keeper who is known only as an owner. No user's name has a space.
const ownerPrefix = "owner "

// keeperFor names whose room and turns a script takes: the claimed owner's if the user may act for it, and else a part of the user's.
func (c *serverConn) keeperFor(claimed command.Owner) string {
	switch owner := c.user.ActFor(claimed); {
	case owner.Payer() != command.OwnerOf(c.user.Name()):
		return ownerPrefix + strconv.FormatUint(uint64(owner.Payer()), 10)
	case owner != owner.Payer():
		return submit.KeeperFor(c.user.Name(), uint64(claimed))
	}
	return c.user.Name()
}

// ownerOf returns who pays for a keeper.
func ownerOf(keeper string) command.Owner {
	keeper = submit.PayerOf(keeper)
	if number, ok := strings.CutPrefix(keeper, ownerPrefix); ok {
		owner, _ := strconv.ParseUint(number, 10, 64)
		return command.Owner(owner)
	}
	return command.OwnerOf(keeper)
}

// mayReadScript reports whether the user may have a script's source. Its hash is only enough to call it.
func (c *serverConn) mayReadScript(hash []byte) bool {
	return c.user.IsAdmin() || slices.ContainsFunc(c.Scripts.SentBy(hash), func(sender string) bool {
		owner := ownerOf(sender)
		return c.user.ActFor(owner) == owner
	})
}

func (c *serverConn) useScripts(k frame.Kind, user string, payload []byte) (answer browsed) {
	ctx, cancel := context.WithTimeout(c.ctx, timeouts.AskAboutScript)
	defer cancel()
	switch k {
	case frame.FindScript:
		if source, ok := c.Scripts.Find(ctx, user, payload); ok && c.mayReadScript(payload) {
			answer.keys = answer.keys.Append(0, source)
		}
	case frame.LoadScript:
		c.Scripts.Announce(ctx, submit.ScriptNews{User: user, Source: payload})
	case frame.FlushScripts:
		if answer.err = c.user.AllowEverywhere("script|flush"); answer.err == nil {
			c.Audit.Admin(c.caller(), "script flush", "")
			c.Scripts.Announce(ctx, submit.ScriptNews{User: user, Flush: true})
		}
	}
	return answer
}
