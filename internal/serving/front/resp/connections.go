package resp

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/audit"
	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
)

// maxListedClients bounds the reply to CLIENT LIST, and the ids in a filter.
const maxListedClients = 1000

// surveysClients reports whether the arguments of CLIENT make it look at every connection.
// That takes milliseconds, unlike the CLIENT SETINFO of each login, which is answered on the spot.
// It must not wait for a SCAN, since it is most needed when the process is in trouble.
func surveysClients(args [][]byte) bool {
	return syntax.Is(args[0], "LIST") || syntax.Is(args[0], "KILL")
}

// description is a connection's line of CLIENT LIST, without its end. It needs mu.
func (c *conn) description() string {
	line := fmt.Sprintf("id=%d addr=%v laddr=%v name=%s db=%d user=%s resp=%d age=%d flags=N",
		c.id, c.socket.RemoteAddr(), c.socket.LocalAddr(), c.name, c.database, c.userName(), c.protocol(), c.ageSeconds())
	if c.phase == handedOver {
		return line + " cmd=th.native"
	}
	return fmt.Sprintf("%s idle=%d tot-mem=%d", line, c.activity.quietFor/time.Second, c.account.charge)
}

func (c *client) ageSeconds() int64 { return int64((sinceStart() - c.openedAt) / time.Second) }

// clientFilter chooses connections. Its zero value chooses them all.
type clientFilter struct {
	ids         []uint64 // sorted
	after       uint64
	user        string
	addr, laddr netip.AddrPort
	leastAge    int64
	skip        *conn
	// none is set by a condition that no connection of ours can meet.
	none bool
}

// matches needs c.mu.
func (f *clientFilter) matches(c *conn) bool {
	_, named := slices.BinarySearch(f.ids, c.id)
	switch {
	case f.none, c == f.skip, c.phase == aborted, c.id <= f.after:
	case f.ids != nil && !named:
	case f.user != "" && f.user != c.userName():
	case f.addr.IsValid() && f.addr != audit.AddrOf(c.socket.RemoteAddr()):
	case f.laddr.IsValid() && f.laddr != audit.AddrOf(c.socket.LocalAddr()):
	case f.leastAge > 0 && c.ageSeconds() < f.leastAge:
	default:
		return true
	}
	return false
}

// readFilter adds the conditions in args to f, and confines it to what the user may see.
func readFilter(r *request, f *clientFilter, command string, args [][]byte) error {
	for t := (syntax.Reader{Args: args}); len(t.Args) > 0; {
		if readCondition(r, f, &t); t.Err != nil {
			return t.Err
		}
	}
	if r.user.IsAdmin() {
		return nil
	}
	if f.user != "" && f.user != r.user.Name() {
		return r.user.AllowEverywhere(command + " user")
	}
	f.user = r.user.Name()
	return nil
}

func readCondition(r *request, f *clientFilter, t *syntax.Reader) {
	switch {
	case t.Word("ID"):
		f.readIDs(t)
	case t.Word("AFTER"):
		f.after = uint64(max(t.Int(), 0))
	case t.Word("USER"):
		f.user = string(t.Bytes())
		f.none = f.none || f.user == ""
	case t.Word("ADDR"):
		f.addr = f.readAddress(t)
	case t.Word("LADDR"):
		f.laddr = f.readAddress(t)
	case t.Word("MAXAGE"):
		f.leastAge = t.Int()
	case t.Word("TYPE"):
		f.readType(t)
	case !t.Word("SKIPME"):
		t.Fail(syntax.ErrSyntax)
	case t.Word("YES"):
		f.skip = r.conn
	case t.Word("NO"):
		f.skip = nil
	default:
		t.Fail(syntax.ErrSyntax)
	}
}

// readIDs takes one or more.
func (f *clientFilter) readIDs(t *syntax.Reader) {
	for more := true; more && t.Err == nil; {
		id := t.Int()
		if id < 1 {
			t.Fail(errors.New("ERR client-id should be greater than 0"))
		} else if len(f.ids) == maxListedClients {
			t.Fail(fmt.Errorf("ERR at most %d ids may be given", maxListedClients))
		}
		f.ids = append(f.ids, uint64(id))
		if more = len(t.Args) > 0; more {
			_, more = syntax.ParseInt(t.Args[0])
		}
	}
	slices.Sort(f.ids)
}

func (f *clientFilter) readAddress(t *syntax.Reader) netip.AddrPort {
	addr, err := netip.ParseAddrPort(string(t.Bytes()))
	f.none = f.none || err != nil
	return addr
}

func (f *clientFilter) readType(t *syntax.Reader) {
	switch {
	case t.Word("NORMAL"):
	case t.Word("MASTER"), t.Word("REPLICA"), t.Word("SLAVE"), t.Word("PUBSUB"):
		f.none = true
	default:
		t.Fail(fmt.Errorf("ERR Unknown client type '%s'", syntax.Clip(t.Bytes())))
	}
}

// matching yields the connections that the filter chooses. The caller must hold no connection's lock.
func (s *Server) matching(f *clientFilter) iter.Seq[*conn] {
	return func(yield func(*conn) bool) {
		for c := range s.connections() {
			c.mu.Lock()
			chosen := f.matches(c)
			c.mu.Unlock()
			if chosen && !yield(c) {
				return
			}
		}
	}
}

// oldest returns the first matches in the order of their ids, and how many it has left out.
func (s *Server) oldest(f *clientFilter) (found []*conn, leftOut int) {
	trim := func() {
		slices.SortFunc(found, func(a, b *conn) int { return cmp.Compare(a.id, b.id) })
		kept := min(len(found), maxListedClients)
		found, leftOut = found[:kept], leftOut+len(found)-kept
	}
	for c := range s.matching(f) {
		if leftOut > 0 && c.id > found[maxListedClients-1].id {
			leftOut++
		} else if found = append(found, c); len(found) == 2*maxListedClients {
			trim()
		}
	}
	trim()
	return found, leftOut
}

// listClients answers CLIENT LIST. That there are more is said in a field of the last
// line, because clients take every line for a connection.
func listClients(r *request, args [][]byte) error {
	var filter clientFilter
	if err := readFilter(r, &filter, "client|list", args); err != nil {
		return err
	}
	var text strings.Builder
	r.unlocked(func() {
		found, leftOut := r.server.oldest(&filter)
		for i, other := range found {
			other.mu.Lock()
			text.WriteString(other.description())
			other.mu.Unlock()
			if i == len(found)-1 && leftOut > 0 {
				fmt.Fprintf(&text, " more=%d", leftOut)
			}
			text.WriteByte('\n')
		}
	})
	if !r.mayList(text.Len()) {
		return errNoMemory
	}
	r.reply.prose(text.String())
	return nil
}

// killClients answers CLIENT KILL. Its old form has only an address, and a reply of its own.
func killClients(r *request, args [][]byte) error {
	filter, oldForm := clientFilter{skip: r.conn}, len(args) == 1
	if oldForm {
		filter.skip, args = nil, [][]byte{[]byte("ADDR"), args[0]}
	}
	if err := readFilter(r, &filter, "client|kill", args); err != nil {
		return err
	}
	var killed int64
	r.unlocked(func() {
		for other := range r.server.matching(&filter) {
			other.mu.Lock()
			if other == r.conn {
				other.advance(finishing) // it still gets this reply
			} else {
				other.abort()
			}
			other.mu.Unlock()
			killed++
		}
	})
	if killed > 0 {
		r.auditAction("client kill", fmt.Sprintf("closed %d for %s", killed, bytes.Join(args, []byte(" "))))
	}
	switch {
	case !oldForm:
		r.reply.integer(killed)
		return nil
	case killed == 0:
		return errors.New("ERR No such client")
	}
	return r.ok()
}
