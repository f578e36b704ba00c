// Package upgrade tests this release against the real ones before it.
//
// It builds the previous release from git's history, and takes a loaded cluster from that one to
// this one, back, and forward again. It also opens folders and backups that earlier builds
// wrote, which are in testdata.
package upgrade
