package envoy

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A stopping edge leaves a budget's sum both to its next process and, in the log, to the operator, since it cannot
// know whether there will be a next process. So it gives the sum a name, and both charge it with a TH.CLOSE of that
// name. Whoever comes second finds the receipt, and charges nothing.

// giveName is for a sum that surely has not run. The name begins like the key, and so has the same tenant and rights.
func (s *sum) giveName() {
	if !s.isBudget() || s.Sent || s.ID.Name != "" {
		return
	}
	suffix := "#left-" + rand.Text()
	s.ID.Name = string(s.Op.Key[:min(len(s.Op.Key), command.MaxKeyBytes-len(suffix))]) + suffix
	s.KeepMs = timeouts.LeftUsageReceipt.Milliseconds()
}

// closing charges a sum that has a name.
func (s *sum) closing() command.Command {
	j := command.Joint{Kind: command.KindClose, Name: []byte(s.ID.Name), LifeMs: s.KeepMs}
	cmd := j.AppendHead(nil, max(len(s.Sources), 1))
	for op := range appendAlone(nil, s.Op, s.Sources).Ops() {
		cmd = j.AppendCheck(cmd, op)
	}
	return cmd
}

// needsShorterReceipt reports whether the cluster has refused the receipt's life, and a shorter one is worth a try.
func (s *sum) needsShorterReceipt(err error) bool {
	failed, ok := errors.AsType[*ask.Error](err)
	return ok && command.AppendError(nil, failed.Code, failed.Text).IsTooLongLived() && s.KeepMs > command.ReceiptLifeMs
}

func (s *sum) shortenReceipt() { s.KeepMs = max(s.KeepMs/2, command.ReceiptLifeMs) }

// shownCommand spells the closing for redis-cli.
func (s *sum) shownCommand(backend submit.Backend) string {
	words := []string{"TH.CLOSE", quoted([]byte(s.ID.Name)), "KEEP", fmt.Sprint(s.KeepMs)}
	for op := range asSent(backend, s.command()).Ops() {
		switch {
		case op.Flags.Any(command.FlagThen):
			words = append(words, "THEN", quoted(op.Key))
		case op.IsSource():
			words = append(words, "SPEND", quoted(op.Key), fmt.Sprint(op.N))
		default:
			words = append(words, "DEBIT", quoted(op.Key), fmt.Sprint(op.N))
		}
		if op.UsesBooks() {
			words = append(words, "PLAN", quoted(op.Facts))
		}
	}
	return strings.Join(words, " ")
}

// quoted keeps a visitor's text one argument of redis-cli, and keeps a shell from running it.
func quoted(word []byte) string {
	var escaped strings.Builder
	for _, c := range word {
		if c <= ' ' || c > '~' || strings.IndexByte("\"'\\`$;&|<>()", c) >= 0 {
			fmt.Fprintf(&escaped, `\x%02x`, c)
		} else {
			escaped.WriteByte(c)
		}
	}
	if escaped.Len() == len(word) {
		return string(word)
	}
	return `"` + escaped.String() + `"`
}
