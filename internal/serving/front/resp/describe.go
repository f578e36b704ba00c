package resp

import (
	"regexp"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
)

// answerCommand is COMMAND, from which redis-cli builds its help and hints.
func answerCommand(r *request, args [][]byte) error {
	out := &r.reply
	switch {
	case len(args) == 0:
		describeAll(out, commands)
	case syntax.Is(args[0], "COUNT") && len(args) == 1:
		out.integer(int64(len(commands)))
	case syntax.Is(args[0], "LIST") && len(args) == 1:
		out.array(len(commands))
		for _, cmd := range commands {
			out.text(cmd.name)
		}
	case syntax.Is(args[0], "INFO") && len(args) <= 1+len(commands):
		describeAll(out, named(args[1:]))
	case syntax.Is(args[0], "DOCS") && len(args) <= 1+len(commands):
		known := slices.DeleteFunc(named(args[1:]), func(cmd *commandSpec) bool { return cmd == nil })
		out.pairs(len(known))
		for _, cmd := range known {
			cmd.document(out)
		}
	default:
		return errSubcommand("COMMAND", args[0], "COUNT, LIST, INFO and DOCS")
	}
	return nil
}

// named has nil for an unknown name. No names means all of them.
func named(names [][]byte) []*commandSpec {
	if len(names) == 0 {
		return slices.Clone(commands)
	}
	found := make([]*commandSpec, len(names))
	for i, name := range names {
		found[i] = lookup(name)
	}
	return found
}

func describeAll(r *output, all []*commandSpec) {
	r.array(len(all))
	for _, cmd := range all {
		if cmd == nil {
			r.null()
		} else {
			cmd.describe(r)
		}
	}
}

func (cmd *commandSpec) describe(r *output) {
	r.array(10)
	r.text(cmd.name)
	r.integer(int64(cmd.arity))
	r.array(1)
	switch {
	case cmd.flags&readOnly != 0:
		r.status("readonly")
	case cmd.answer == nil || cmd.plain != nil:
		r.status("write")
	default:
		r.status("loading")
	}
	first, last, step := cmd.keyPositions()
	for _, n := range []int{first, last, step} {
		r.integer(int64(n))
	}
	for range 4 { // ACL categories, tips, key specifications, subcommands
		r.array(0)
	}
}

// keyPositions names an argument even for those of our own commands that do not begin with a key. redis-py
// in Cluster mode sends no command without one, and any will do, since one node has every slot.
func (cmd *commandSpec) keyPositions() (first, last, step int) {
	switch first, last, step = syntax.KeyPositions(cmd.syntax); {
	case first > 0 || cmd.syntax == "" || !strings.HasPrefix(cmd.name, "th."):
		return first, last, step
	case strings.HasPrefix(cmd.syntax, "check"):
		return 2, 2, 1
	}
	return 1, 1, 1
}

// syntaxPart is a word, or a part in brackets with what is nested in it.
var syntaxPart = regexp.MustCompile(`\[(?:[^][]|\[[^]]*\])*\]|\S+`)

func (cmd *commandSpec) document(r *output) {
	r.text(cmd.name)
	r.pairs(3)
	r.pair("summary", cmd.summary)
	r.pair("group", cmd.group())
	r.text("arguments")
	parts := syntaxPart.FindAllString(cmd.syntax, -1)
	r.array(len(parts))
	for _, part := range parts {
		optional := part[0] == '['
		if optional {
			r.pairs(3)
			r.text("flags")
			r.array(1)
			r.status("optional")
			part = part[1 : len(part)-1]
		} else {
			r.pairs(2)
		}
		r.pair("name", part)
		r.pair("type", "string")
	}
}

// group is the topic under which redis-cli's help lists the command.
func (cmd *commandSpec) group() string {
	switch {
	case cmd.answer != nil && cmd.plain == nil:
		return "connection"
	case strings.Contains(cmd.name, "."):
		return "quota"
	}
	return "string"
}
