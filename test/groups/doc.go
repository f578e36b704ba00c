// Package groups tests stores of several groups, as real processes that it knows only as a client or an operator does.
package groups
