package record

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// A close must give back only what its own hold took. So a limit on which a joint hold draws keeps a time, since, from
// which it has lost no grant sooner than its present rate or period implies. A limit that is deleted and made again has
// none, or a later one. It moves on when a bucket is slowed down, or a sliding window gets another period.

// SinceBytes fit in what any window counts for. A bucket counts them on top.
const SinceBytes = 8

// HasGrantsOf reports whether a limit has had a grant of that time ever since.
func (v *Value) HasGrantsOf(at command.Time) bool { return v.Since != 0 && v.Since <= at }

func (v *Value) IsDatedBucket() bool { return v.Since != 0 && v.Kind == KindBucket }

// IsDatedBucket is the same for an encoded value.
func IsDatedBucket(b []byte) bool { return b[0]&(TagKindMask|TagSince) == byte(KindBucket)|TagSince }
