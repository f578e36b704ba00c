// Package price says what a record counts for against the bounds, and the most that a command can add,
// whatever state it meets. Every size that is admitted, counted or logged is worked out here.
package price
