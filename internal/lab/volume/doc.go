// Package volume gives a test file systems whose power it can cut. Each is ext4 in an image of its own.
// That needs Linux, and the right to mount. Without it a test skips.
package volume
