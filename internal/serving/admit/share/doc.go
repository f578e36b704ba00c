// Package share divides what a process has among its clients, so that none can
// shut another out. It has one rule for each kind of resource, and needs to know
// neither how many users there are nor what they usually do.
//
//	a Room   what can be taken back, by    anyone may fill it; then whoever holds
//	         closing a connection          the most makes way for a newcomer
//	a Pool   memory, which cannot be       nobody may hold more than twice what
//	                                       is left
//	Turns    time                          those who wait are served in rotation
//
// The parties are users. A connection that has shown no credential is a
// stranger's, and its party is its address.
package share
