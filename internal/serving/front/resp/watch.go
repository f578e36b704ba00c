package resp

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// maxWatched keeps a connection's watched keys within its allowance of memory.
const maxWatched = 16

// watched is what WATCH has seen. EXEC sends the versions along, and runs only if the keys still have them.
type watched struct {
	keys     [][]byte // as stored
	versions []command.Version
	// failed means that a WATCH gave no versions, so that EXEC must not run.
	failed bool
}

func (w *watched) index(key []byte) int {
	return slices.IndexFunc(w.keys, func(k []byte) bool { return string(k) == string(key) })
}

// note takes the reply to a WATCH of those keys. A key that is watched already keeps its first version.
func (w *watched) note(keys [][]byte, reply command.Reply) {
	for element := range reply.Elements() {
		version, ok := element.Version()
		if !ok || len(keys) == 0 {
			break
		}
		if w.index(keys[0]) < 0 {
			w.keys, w.versions = append(w.keys, keys[0]), append(w.versions, version)
		}
		keys = keys[1:]
	}
	w.failed = w.failed || len(keys) > 0
}

func answerWatch(r *request, names [][]byte) error {
	if r.transaction.open {
		// Not returned as an error, because Redis lets the transaction go on.
		r.reply.failure("ERR WATCH inside MULTI is not allowed")
		return nil
	}
	var keys [][]byte
	total := len(r.watched.keys)
	for _, name := range names {
		if keys = append(keys, r.calls.Stored(name)); r.watched.index(keys[len(keys)-1]) < 0 {
			total++
		}
	}
	cmd, err := watchCommand(r, keys, total)
	if err != nil {
		// Redis has none of these limits, so a pipeline may have sent its transaction already.
		r.watched.failed = true
		return err
	}
	if err := r.allow(cmd); err != nil {
		r.watched.failed = r.watched.failed || err == errOtherDatabase // Redis takes such a name too
		return err
	}
	return r.proposeAndWait(cmd, func(reply command.Reply) command.Reply {
		if r.watched.note(keys, reply); reply.Code() != 0 {
			return reply
		}
		return command.AppendOK(nil)
	})
}

// watchCommand is for a connection that would then watch total keys.
func watchCommand(r *request, keys [][]byte, total int) (command.Command, error) {
	if total > maxWatched {
		return nil, fmt.Errorf("ERR a connection may watch at most %d keys", maxWatched)
	}
	return valid(command.AppendWatch(nil, keys, func(key []byte) bool { return mayTakeRoomToWatch(r, key) }))
}

func mayTakeRoomToWatch(r *request, key []byte) bool {
	return r.user.Allow(command.Op{Kind: command.KindWatch, Key: key, N: 1}.Append(nil)) == nil
}

func answerUnwatch(r *request, _ [][]byte) error {
	r.watched = watched{}
	return r.ok()
}

// proposeAndWait reads nothing more until the command is answered, and lets edit change its reply.
func (r *request) proposeAndWait(cmd command.Command, edit func(command.Reply) command.Reply) error {
	r.pipe.edit, r.pipe.editTag = edit, r.pipe.tail
	if r.propose(cmd); !r.waitUntil(func() bool { return r.pipe.edit == nil }) {
		return errors.New("ERR the connection is closed")
	}
	return nil
}
