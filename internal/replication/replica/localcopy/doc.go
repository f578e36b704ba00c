// Package localcopy keeps a replica's own copy of the state, whoever the voters are. It logs the history,
// applies it, saves the result, fetches what is missing, and serves others who miss some.
//
// A Copy (copy.go) has these parts. Each is given those that it needs, which are all above it in this list.
//
//	Log       log.go      the log, and group commit; verify.go tells a restart from a rollback
//	Saved     saved.go    cuts, and what they free
//	Room      room.go     whether the log and the executor can take more
//	Barriers  barrier.go  when the state is cut, and on a voter when a barrier is due
//	Slots     slots.go    those that the cluster owns
//	Applier   learn.go    from what the protocol has chosen to the executor
//	Fetcher   catchup.go  catching up from the log of one of its donors.go, or in transfer.go from its state
//	Scrubber  scrub.go    finding damage to the label and the log
//	Digests   digest.go   whether the state is the same as the peers', and what follows if not
//	Donor     donate.go   serving followers, and peers that are catching up
//
// open.go loads a folder and replays its log, and unloaded.go leaves out a state that is too old. lowered.go and outgrown.go are for bounds that
// are too small, and halt.go and salvage.go for a bug in the state machine.
package localcopy
