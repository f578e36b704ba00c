// Package meter has the arithmetic of budgets, token buckets, windows and sliding windows, and of what a
// joint hold may give back to each. Its functions change only the cell and the draw that they are given.
package meter
