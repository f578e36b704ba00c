// Package events is the feed in which a consumer learns that a budget has passed a threshold, run out or
// refused somebody, or that a hold has lapsed. Package quota says what happens, and keeps a [Feed] in its state.
//
// Replicas apply commands on different keys in different orders. So an event waits until the next barrier, by
// which all have the same ones, and gets its number there. Too many for one barrier are dropped by their keys
// and never by their order of arrival. The feed is therefore the same on every replica, and so is a [Cursor].
//
// Events lie in lanes, by the first word of their keys and apart for alerts, the other events of budgets, and rate limits.
// Room is taken from the largest lane, so a flood under one prefix does not push out the events of the others.
// Half of it is kept for alerts: thresholds, and budgets that have run out.
package events
