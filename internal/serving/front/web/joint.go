package web

import (
	"encoding/json"
	"errors"
	"net/http"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// joint serves TH.HOLD or TH.CLOSE.
func (a api) joint(kind command.Kind, verdictName string) action {
	return func(r *http.Request, user *auth.User) (any, error) {
		// To pass over the header would let a caller believe that a close is safe to repeat for an hour.
		if len(r.Header.Values("Idempotency-Key")) > 0 {
			return nil, badRequest(`send no Idempotency-Key here: the "name" makes a repeat safe, and "keep_ms" says for how long after the close`)
		}
		var cmd command.Command
		var checks []operation
		err := a.decode(r, user, func(args arguments) error {
			head, err := readJointHead(kind, args)
			if err == nil {
				cmd, checks, err = readJointChecks(head, args["checks"])
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		reply, err := a.run(r, user, cmd)
		if err != nil {
			return nil, err
		}
		return renderChecks(reply, verdictName, checks)
	}
}

func readJointHead(kind command.Kind, args arguments) (j command.Joint, err error) {
	fields, life := operation{required: []string{"name", "ttl_ms", "checks"}}, "ttl_ms"
	if kind == command.KindClose {
		fields, life = operation{required: []string{"name", "checks"}, optional: "keep_ms"}, "keep_ms"
	}
	if err := fields.checkFields(args); err != nil {
		return j, err
	}
	j = command.Joint{Kind: kind, LifeMs: command.ReceiptLifeMs}
	if j.Name, err = text("name", args["name"]); err != nil || args[life] == nil {
		return j, err
	}
	if j.LifeMs, err = integer(life, string(args[life])); err != nil || kind == command.KindHold {
		return j, err
	}
	if err := command.CheckReceiptLife(life, j.LifeMs); err != nil {
		return j, badRequest("%v", err)
	}
	return j, nil
}

func readJointChecks(j command.Joint, encoded json.RawMessage) (cmd command.Command, checks []operation, err error) {
	list, err := checksIn(encoded)
	if err != nil {
		return nil, nil, err
	}
	var all []command.Op
	for i, args := range list {
		check, _ := takeOperation(args)
		if !check.kind.FitsInJoint() && check.kind != command.KindSpend {
			return nil, nil, badRequest(`check %d: "op" must be debit, spend, take, window or slide`, i+1)
		}
		ops, err := check.ops(args)
		if bad, ok := errors.AsType[*ask.Error](err); ok {
			return nil, nil, badRequest("check %d: %s", i+1, bad.Text)
		}
		all, checks = append(all, ops...), append(checks, check)
	}
	cmd = j.AppendHead(nil, len(all))
	for _, op := range all {
		cmd = j.AppendCheck(cmd, op)
	}
	return cmd, checks, nil
}
