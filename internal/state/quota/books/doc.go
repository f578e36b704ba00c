// Package books keeps what a key has used under a plan, period by period, and turns those periods
// when time passes or the calendar changes. It knows nothing of the key's counter.
package books
