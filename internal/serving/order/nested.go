package order

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
)

// Among commands that roam, a client's own transaction may be a part of one that the gate makes. It would otherwise cost
// all the others a round trip. Transactions do not nest, so its commands are sent in its place, and their replies are gathered again.

// Width is how many parts of a transaction a command takes.
func Width(cmd command.Command) int {
	if cmd.Kind() != command.KindMulti {
		return 1
	}
	r := command.NewReader(cmd)
	_, parts := r.Group()
	return parts
}

// mayBePart reports whether the gate may put a command in a transaction. A guard must stay first, and would stop the others too.
func mayBePart(cmd command.Command, roams bool) bool {
	return cmd.Kind().FitsInTransaction() || roams && cmd.Kind() == command.KindMulti && !script.IsGuarded(cmd)
}

// flattened returns the ticket's transaction without the heads of those inside it.
func (t *Ticket) flattened() command.Command {
	var body []byte
	count := 0
	for _, whole := range t.parts() {
		for part := range whole.Parts() {
			body, count = append(body, part...), count+1
		}
	}
	return append(command.AppendGroup(nil, command.KindMulti, count), body...)
}

// cutReply takes the reply to one of the ticket's parts off the front of the replies to what was sent.
func (t *Ticket) cutReply(i int, replies command.Reply) (reply, rest command.Reply) {
	part := t.part(i)
	if part.Kind() != command.KindMulti {
		reply, rest, _ = replies.Split()
		return reply, rest
	}
	rest = replies
	for range Width(part) {
		_, rest, _ = rest.Split()
	}
	return append(command.AppendArray(nil, Width(part)), replies[:len(replies)-len(rest)]...), rest
}
