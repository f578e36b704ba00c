package rules

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strconv"
)

// maxKeyBytes is the store's limit on a key.
const maxKeyBytes = 512

// makeKey names the state of one limit:
//
//	shop:plan=free:user=ann#w60000   a window of 60,000 ms
//	shop:plan=free:user=ann#s60000   a sliding one
//	shop:plan=free:user=ann#b1000    a bucket, refilled over 1,000 ms
//	shop:account=42                  a budget, spelled so that people can top it up
//
// Values come from the public, so no two descriptors may share a key: whoever
// could forge another's key could use up their quota. Separators inside names
// and values are therefore escaped. The suffix keeps apart limits of
// different kinds or periods on one descriptor; see edits.go.
//
// path holds the node that each entry picked, or is nil for an override.
func makeKey(domain string, entries []Entry, path []*node, rule *Rule) []byte {
	return keyOf(makeStem(domain, entries, path, rule), rule)
}

// makeStem is what a descriptor's keys have in common under any rate limit.
func makeStem(domain string, entries []Entry, path []*node, rule *Rule) []byte {
	key := appendEscaped(make([]byte, 0, 96), domain)
	for i, entry := range entries {
		if rule.takesPlanFrom(entry) && len(entries) > 1 {
			continue
		}
		key = appendEscaped(append(key, ':'), entry.Key)
		if path != nil && path[i].pooled {
			key = appendEscaped(append(key, '~'), path[i].Value)
		} else {
			key = appendEscaped(append(key, '='), entry.Value)
		}
	}
	return key
}

// keyOf appends to a stem.
func keyOf(key []byte, rule *Rule) []byte {
	switch rule.Algorithm {
	case Window:
		key = strconv.AppendInt(append(key, "#w"...), rule.Period.Milliseconds(), 10)
	case Sliding:
		key = strconv.AppendInt(append(key, "#s"...), rule.Period.Milliseconds(), 10)
	case Bucket:
		key = strconv.AppendInt(append(key, "#b"...), rule.Period.Milliseconds(), 10)
	}
	return shorten(key, maxKeyBytes)
}

// UnusedKeyBeside returns a key that no limit has, and that begins as this one does.
func UnusedKeyBeside(key []byte) []byte {
	return shorten(slices.Concat(key, []byte("#unused")), maxKeyBytes)
}

// maxTagBytes is as much of a domain's name as a tag holds.
const maxTagBytes = 64

// Tagged returns a limit's key with its domain as the hash tag, as in shop:account=42{shop}. The tag
// comes last, because users and tenants go by prefix. So a visitor's braces, which would come first, are escaped.
func Tagged(key []byte) []byte { return TaggedWithin(key, maxKeyBytes) }

// TaggedWithin is Tagged for a key that may have so many bytes.
func TaggedWithin(key []byte, mostBytes int) []byte {
	key = bytes.ReplaceAll(bytes.ReplaceAll(key, []byte("{"), []byte("%7B")), []byte("}"), []byte("%7D"))
	domain, _, _ := bytes.Cut(key[:min(len(key), maxTagBytes)], []byte(":"))
	tag := slices.Concat([]byte("{"), domain, []byte("}"))
	return append(shorten(key, mostBytes-len(tag)), tag...)
}

// KeyPrefix returns what every key of a domain starts with.
func KeyPrefix(domain string) []byte { return append(appendEscaped(nil, domain), ':') }

func appendEscaped(key []byte, text string) []byte {
	const digits = "0123456789ABCDEF"
	for i := range len(text) {
		switch c := text[i]; c {
		case '%', ':', '=', '~', '#':
			key = append(key, '%', digits[c>>4], digits[c&15])
		default:
			key = append(key, c)
		}
	}
	return key
}

const hashMark = "#h"

// shorten replaces the tail of a long key by a hash of the whole. The head
// stays, because users are confined by key prefix. The hash must be
// cryptographic, because an attacker chooses its input.
func shorten(key []byte, most int) []byte {
	if len(key) <= most {
		return key
	}
	sum := sha256.Sum256(key)
	head := key[:most-len(hashMark)-hex.EncodedLen(len(sum))]
	return slices.Concat(head, []byte(hashMark), hex.AppendEncode(nil, sum[:]))
}
