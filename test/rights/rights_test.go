package rights

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
)

func commandsIn(list string) (all []string) {
	for cmd := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ';' || r == '\n' }) {
		all = append(all, strings.TrimSpace(cmd))
	}
	return all
}

func TestTheTableHasEveryCommand(t *testing.T) {
	missing, err := start(t, loadUsers(t)).redis("root").Command(t.Context()).Result()
	must(t, err)
	for _, list := range needs {
		for _, cmd := range commandsIn(list) {
			delete(missing, strings.ToLower(strings.Fields(cmd)[0]))
		}
	}
	for name := range strings.FieldsSeq(forEverybody) {
		delete(missing, name)
	}
	if len(missing) > 0 {
		t.Errorf("no row says who may run %v", slices.Sorted(maps.Keys(missing)))
	}
}

func TestACommandNeedsTheSameRightAndIsAuditedAlikeByEveryRoute(t *testing.T) {
	everybody, taken := loadUsers(t), map[string]int{}
	for needed, list := range needs {
		for _, cmd := range commandsIn(list) {
			t.Run(cmd, func(t *testing.T) {
				// linesAlone has each user's lines by the first route.
				linesAlone := map[string][]line{}
				for i, r := range routes {
					p := start(t, everybody)
					if err := p.try(r, "root", cmd); err != nil && i > 0 {
						p.expectNoWay(r, cmd)
						continue
					}
					taken[r.name]++
					p.newLines()
					for _, user := range users {
						lines := p.expect(r, user.name, cmd, user.level >= r.level(cmd, needed))
						if i == 0 {
							linesAlone[user.name] = lines
						} else if r.level(cmd, needed) == needed && !slices.EqualFunc(lines, linesAlone[user.name], r.saysTheSame) {
							t.Errorf("%s, %s leaves the lines %v, and alone %v", r.name, user.name, lines, linesAlone[user.name])
						}
					}
				}
			})
		}
	}
	for _, r := range routes {
		if taken[r.name] < r.commands {
			t.Errorf("%s, only %d commands ran, of %d", r.name, taken[r.name], r.commands)
		}
	}
}

func TestAScriptsDenialIsNotLaidToItsEdge(t *testing.T) {
	p := start(t, loadUsers(t))
	err := natively(makeCall, frame.Program{Edge: "host:1", Instance: 1})(p, "reader", "DEL t:k")
	if lines := p.newLines(); !isDenial(err) || len(lines) > 0 {
		t.Errorf("the error is %v, and the lines are %v", err, lines)
	}
}

// expectNoWay is for a route that does not take the command even from an admin of every key.
func (p *process) expectNoWay(r route, cmd string) {
	for _, user := range users {
		if p.try(r, user.name, cmd) == nil {
			p.t.Errorf("%s, %s may run what root may not", r.name, user.name)
		}
	}
}

// expect returns the lines that the command has left.
func (p *process) expect(r route, user, cmd string, isAllowed bool) []line {
	err := p.try(r, user, cmd)
	if isAllowed && err != nil || !isAllowed && !isDenial(err) {
		p.t.Errorf("%s, %s gets the error %v", r.name, user, err)
	}
	lines, denials := p.newLines(), 0
	for _, l := range lines {
		if l.user != user || l.via != r.port {
			p.t.Errorf("%s, %s leaves the line %v", r.name, user, l)
		}
		if l.event == "denied" {
			denials++
		}
	}
	if isAllowed && denials > 0 || !isAllowed && (denials != 1 || len(lines) != 1) {
		p.t.Errorf("%s, %s gets the error %v, and leaves the lines %v", r.name, user, err, lines)
	}
	return lines
}

func isDenial(err error) bool {
	return err != nil && (strings.Contains(err.Error(), "NOPERM") || strings.Contains(err.Error(), "PermissionDenied"))
}

func (r route) saysTheSame(a, b line) bool {
	return a.event == b.event && a.action == b.action && (r.hasOwnWords || a.detail == b.detail)
}
