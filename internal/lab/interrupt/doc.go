// Package interrupt runs an unchanged program, and strikes it at a chosen one of the system calls by which it writes.
// It traces the program, and so exists only for Linux on amd64.
package interrupt
