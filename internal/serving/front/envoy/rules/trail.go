package rules

import (
	"bytes"
	"crypto/sha256"
	"encoding"
	"encoding/hex"
	"net/url"
	"slices"
	"strings"
)

// A report of usage can wait through an edit of its rule, and even for another process. It keeps only its key, which
// spells its descriptor, and so leads back to whichever rule has that now. A key that was shortened needs a Trail for that.

// maxTrailValueBytes is the longest value that the trail of a long key spells.
const maxTrailValueBytes = 128

// Trail is stored with waiting reports, and a later release may read it: add to its fields, but change none.
type Trail struct {
	// Stem picks the same rule as the descriptor. If there is a Hash, it has that rule's own values in place of long ones.
	Stem []byte
	// Hash is the state of SHA-256 after the true stem, if that is too long for any key.
	Hash []byte
}

// Bytes is the memory that a trail takes, which may be nil.
func (t *Trail) Bytes() int {
	if t == nil {
		return 0
	}
	return len(t.Stem) + len(t.Hash)
}

// newTrail returns nil for a stem that its key spells.
func newTrail(domain string, entries []Entry, path []*node, stem, key []byte) *Trail {
	switch {
	case len(key) < maxKeyBytes || !isShortened(key):
		return nil
	case len(stem) <= maxKeyBytes:
		return &Trail{Stem: slices.Clone(stem)}
	}
	entries = slices.Clone(entries)
	for i, entry := range entries {
		if len(entry.Value) > maxTrailValueBytes {
			entries[i] = path[i].Entry
		}
	}
	hash := sha256.New()
	hash.Write(stem)
	state, _ := hash.(encoding.BinaryMarshaler).MarshalBinary() // which never fails
	return &Trail{Stem: makeStem(domain, entries, path, &Rule{}), Hash: state}
}

func isShortened(key []byte) bool {
	return bytes.HasPrefix(key[max(bytes.LastIndexByte(key, '#'), 0):], []byte(hashMark))
}

// Retrace finds the rate limit that now has the descriptor of a rate limit's key. The trail is that of the key's Match.
func (d *Domain) Retrace(key []byte, trail *Trail) (Match, bool) {
	stem := key[:max(bytes.LastIndexByte(key, '#'), 0)]
	if trail != nil {
		stem = trail.Stem
	} else if isShortened(key) {
		return Match{}, false
	}
	match, found := d.Match(entriesOf(stem))
	if !found || match.History == nil || !bytes.Equal(match.stem, stem) {
		return Match{}, false
	}
	if trail != nil && trail.Hash != nil {
		match.Trail, match.Key = trail, key
		match.Key = match.keyUnder(match.Rule)
	}
	return match, match.Key != nil
}

// entriesOf undoes makeStem. A pattern stands for the values that share its count, and picks its own node.
func entriesOf(stem []byte) (entries []Entry) {
	for _, part := range strings.Split(string(stem), ":")[1:] {
		key, value, _ := strings.Cut(strings.Replace(part, "~", "=", 1), "=")
		key, _ = url.PathUnescape(key) // a wrong one gives another stem, which Retrace sees
		value, _ = url.PathUnescape(value)
		entries = append(entries, Entry{key, value})
	}
	return entries
}

// keyUnder returns the key that the descriptor has under any rate limit, or nil if its trail is damaged.
func (m *Match) keyUnder(rule *Rule) []byte {
	if m.Trail == nil || m.Trail.Hash == nil {
		return keyOf(slices.Clone(m.stem), rule)
	}
	hash := sha256.New()
	if hash.(encoding.BinaryUnmarshaler).UnmarshalBinary(m.Trail.Hash) != nil || len(m.Key) != maxKeyBytes {
		return nil
	}
	hash.Write(keyOf(nil, rule))
	return hex.AppendEncode(slices.Clone(m.Key[:maxKeyBytes-hex.EncodedLen(sha256.Size)]), hash.Sum(nil))
}
