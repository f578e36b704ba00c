// Package record says what each kind of record holds, and how that is laid out in bytes: a key's [Value], a [Hold], and
// what is [Remembered] under an id, which may be a reply, a plan, a key's books or the draws of a joint hold.
// A [Cell] is a value while a command works on it. Nothing here knows where records are kept.
package record
