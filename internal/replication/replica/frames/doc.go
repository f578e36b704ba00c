// Package frames is what replicas send each other. Parse needs no replica, so it runs where a frame is read.
// A Sender makes frames on the loop, and sends them by way of a third replica too while a link is relayed.
//
// The bodies of most kinds belong to other packages, such as paxos, beacon, catchup and follow.
package frames
