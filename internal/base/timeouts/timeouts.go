// Package timeouts names every wait after which Tallyhouse gives something up or tries
// again, each with its reason. None of them matters for safety: a wrong guess costs an
// election, a repeated message, a connection, or an answer of TRYAGAIN or UNKNOWN.
//
// This file has the fixed ones. Those that follow from a replica's heartbeat and election
// timeout are in protocol.go, and periods.go says how often a replica does its routine work.
// Where a wait adapts to what is measured, its bounds are here.
package timeouts

import "time"

// A command's way through a replica or an edge.
const (
	// DefaultDeadline is how long a caller that names no deadline is taken to wait. It outlasts an election.
	DefaultDeadline = time.Second
	// OverloadedWait is how long an overloaded user's commands may wait to be read, and again in the
	// queue. It spans the gap between two packs, so that credit seldom finds the queue empty.
	OverloadedWait = 3 * time.Millisecond
	// LeastCommitWait is what a script's commit may wait in the queue, however late its call is.
	// The work is done by then, and should not be wasted.
	LeastCommitWait = 10 * time.Millisecond
	// LongestDeadline is the most that a caller can name. It is far below the life of an idle client session.
	LongestDeadline = time.Minute
	// LateReserve is how long a command that opens a hold may take from its arrival to its stamp, however
	// patient its caller is. A retry may meanwhile have opened that hold and settled it.
	LateReserve = 5 * time.Second
	// SocketDoubt is twice the time since a waiting socket was last seen empty, unless its process is paused or busy.
	SocketDoubt = 50 * time.Millisecond
	// ReaderStalled is how long input must have waited unread for its client to be suspected of holding more, and
	// how long that then has to arrive. It is many round trips, and too long for a process that is only busy.
	ReaderStalled = time.Second
	// GiveUp is how long a proposed command may be without an outcome before its answer is
	// UNKNOWN. That answer helps nobody, so it allows for several elections and a slow sync.
	GiveUp = 3 * time.Second
	// LoadersWait is how long a replica that fetches a state keeps its loaders waiting, if it does get
	// on. That allows for fetching and loading a large one. After it they had better go elsewhere.
	LoadersWait = time.Minute
)

// A process's judgement of itself. These do not follow the operator's election timeout, which may have been set too long.
const (
	// Unready is how long writes must have been failing before a process says so. An election, a slow sync
	// or a burst passes sooner, and taking every process out of its load balancer for one would make it worse.
	Unready = 5 * time.Second
	// Overdue is how long a disk or a coordinator must have been silent to be blamed for a stall.
	// A healthy one is heard from a hundred times as often.
	Overdue = time.Second
	// LoopBehind is a wait for an edge's own loop that shows it to have too much work. It is a gateway's whole timeout.
	LoopBehind = 20 * time.Millisecond
	// StillOverloaded is for how long after an overload a loop that falls behind is taken for its relapse.
	StillOverloaded = time.Second
	// Paused is a wait for a process's own loop that only a pause explains. It is five heartbeats.
	Paused = 50 * time.Millisecond
	// MoreClocks is how long a replica that starts among clocks that disagree waits for the silent ones.
	// After a power cut their replicas are likely to be starting too.
	MoreClocks = 2 * time.Second
	// Reread is how long a replica leaves a damaged folder alone before it tries it again. In that
	// time it hears many beacons, and so learns whether the others can rebuild it.
	Reread = 2 * time.Second
	// BackupLook is how often `backup` asks after the replica that it waits for, and BackupSilent how
	// long that may fail to answer, or be unready, before the next is tried.
	BackupLook, BackupSilent = time.Second, 10 * time.Second
	// StorageSilent is how long a connection to S3 may move no byte. Its library waits as long for an answer to begin.
	StorageSilent = time.Minute
	// BackupStalled is how long that replica may neither merge nor send. A working one does one or the other many times a second.
	BackupStalled = time.Minute
	// ScheduledBackup ends a scheduled backup that hangs, unless the interval is longer. A full store of the default size needs 1 MB a second.
	ScheduledBackup = time.Hour
	// FirstBackupRetry follows one that failed. It outlasts an election or a restart, and doubles up to the interval.
	FirstBackupRetry = 10 * time.Second
	// ShutdownStep is what each step of a shutdown gets: more than a command's deadline,
	// and together less than a service manager waits.
	ShutdownStep = 6 * time.Second
	// LastOutcome is the end of such a step, in which no more commands are submitted. One in doubt gets UNKNOWN within it.
	LastOutcome = 5500 * time.Millisecond
	// LogLine is how long whoever logs a line waits for it to be written: far more than
	// that takes, and too little for the peers to miss a replica.
	LogLine = 2 * time.Millisecond
	// LastLogLines is how long a process that ends waits for the reader of its log.
	LastLogLines = time.Second
	// DonorStarved is how far a donor's work at low priority may fall behind before it gets normal
	// priority. Otherwise the peer of a busy donor could wait without end.
	DonorStarved = 250 * time.Millisecond
)

// Connections between replicas.
const (
	// PeerLookup allows for a name server that is slow, or for a lost query and its repetition.
	PeerLookup = 5 * time.Second
	// PeerConnect is short because a fresh attempt gets through a healed network sooner than TCP's own retries do.
	PeerConnect = time.Second
	// PeerHandshake covers TLS and the greeting between continents.
	PeerHandshake = 2 * time.Second
	// FarthestPeer is the longest round trip that replicas allow for. A command can take two, and no client waits longer.
	FarthestPeer = LongestOutcome / 2
	// When a call times out, another with these limits runs beside the next ones. TLS and the greeting
	// take two round trips. A replica waits as long for any caller, unless another needs its place.
	FarPeerConnect, FarPeerHandshake = PeerConnect + FarthestPeer, PeerHandshake + 2*FarthestPeer
	// The wait before a peer is dialled again doubles from FirstPeerRedial to LongestPeerRedial.
	// A broken connection is back within a heartbeat, and a peer that is down costs ten attempts a second.
	FirstPeerRedial, LongestPeerRedial = 5 * time.Millisecond, 100 * time.Millisecond
	// PeerSilent is the silence after which another link to the same peer is preferred. It outlasts
	// one of TCP's retransmissions, which takes 200 ms or more.
	PeerSilent = 400 * time.Millisecond
	// PeerGone is the silence after which a link is closed, and what waits for it is dropped.
	// By then TCP retries so seldom that a new connection is quicker.
	PeerGone = 1200 * time.Millisecond
	// PeerFlush lets the last frames of a replica that stops cross a long link, and does not hold it up for a peer that is down.
	PeerFlush = 200 * time.Millisecond
)

// The commands of an edge or a Go client, on their way to the replicas.
const (
	// DefaultHedge is the least time that a replica has to answer before its commands go to another.
	// It is above an ordinary round trip, and leaves the copy time to be answered within 20 ms.
	DefaultHedge = 8 * time.Millisecond
	// LeastHedge is the least that an operator may set. Below it nearly every command would be sent twice.
	LeastHedge = time.Millisecond
	// LongestSuspicion bounds how long a silent replica goes on getting commands, so that
	// a run of slow answers does not make the next failover slow too.
	LongestSuspicion = 60 * time.Millisecond
	// LongestGrace bounds the time between a suspicion and its hedges, which follows the round trip.
	LongestGrace = 15 * time.Millisecond
	// BrowseHedge is how long a replica has to answer a scan, a listing or a count before the next is asked too.
	// A page takes a few milliseconds, so only a replica in trouble makes another do the same work.
	BrowseHedge = 50 * time.Millisecond
	// LeastResend is how long a copy at a working replica is left alone. It is most likely
	// waiting for an election, which a second copy would have to wait for too.
	LeastResend = 200 * time.Millisecond
	// The wait before a refused command is sent again doubles from FirstRetry to LongestRetry. A passing
	// refusal then costs little of the 20 ms, and a lasting one does not become a flood.
	FirstRetry, LongestRetry = 2 * time.Millisecond, 100 * time.Millisecond
	// DefaultOutcome is how long after it was first sent a command is given up as UNKNOWN. It outlasts
	// a replica's DefaultDeadline and GiveUp together, so that the replica's own answer comes first.
	DefaultOutcome = 5 * time.Second
	// LongestOutcome is the most that can be asked for instead. No copy of a command may be sent
	// so late that the replicas could have forgotten its session.
	LongestOutcome = 20 * time.Second
)

// The connections from an edge or a Go client to the replicas.
const (
	// ReplicaDial allows for the first packet to be lost, which TCP repeats after a second.
	ReplicaDial = 3 * time.Second
	// The wait before a replica is dialled again doubles from FirstReplicaRedial to LongestReplicaRedial.
	// These are longer than between replicas, since a great many clients may be dialling.
	FirstReplicaRedial, LongestReplicaRedial = 10 * time.Millisecond, 500 * time.Millisecond
	// A replica that is silent or not ready is pinged after FirstPing, so that a false alarm is soon over. Then it
	// is pinged ever more rarely, since a great many clients may be doing the same, but always within LongestPing.
	FirstPing, LongestPing = 20 * time.Millisecond, time.Second
	// LongestRest bounds how long a replica that is slow but alive goes untried, so that its recovery is soon noticed.
	LongestRest = 500 * time.Millisecond
	// ReplicaGone is the silence after which the connection is closed. Commands leave a silent replica within
	// milliseconds, so this is only for a connection that TCP would take minutes to declare dead.
	ReplicaGone = 5 * LongestPing
	// NativeLeave is the longest that a process which is stopping waits for its edges and Go clients to turn away.
	// They take about 150 ms, so only one that is frozen or cut off uses it up.
	NativeLeave = 2 * LongestPing
)

// Clients of any front end.
const (
	// LoginStale is the wait for a turn to log in after which the client may have given up, so that newer
	// ones go first. It is well inside the few seconds that clients allow for connecting.
	LoginStale = time.Second
	// Farewell is how long a client gets to take the last bytes of a connection that we end.
	// One that reads at all needs a round trip.
	Farewell = time.Second
	// A client's connection is ended once its machine has answered nothing for ClientSilent, which is judged every ClientSilentLook.
	// TCP doubles its waits, so a shorter cut delays a command by at most twice their sum, which a close's receipt outlasts.
	ClientSilent, ClientSilentLook = 10 * time.Second, time.Second
)

// Clients of our own protocol.
const (
	// NativeHello is how long either end waits for the other's hello. It allows for a server that many clients reach at once.
	NativeHello = 5 * time.Second
	// NativeIdle drops a silent client. Clients ping every second, so it is gone.
	NativeIdle = time.Minute
	// NativeWrite drops a client that does not take its replies, since they hold memory that others could use.
	NativeWrite = 10 * time.Second
	// NativeStuck ends the wait for replies of a connection whose allowance is full. Commands that need
	// a coordinator can take seconds, and must not hold up the pings behind them.
	NativeStuck = 100 * time.Millisecond
	// NativeLongestDeadline bounds how long a client can make a backend keep its commands.
	NativeLongestDeadline = 10 * time.Second
	// NativeBrowse ends a scan or a count that cannot finish. It outlasts RESPBrowse, so that the edge which asked gives up first.
	NativeBrowse = 10 * time.Second
)

// Memory.
const (
	// GiveBack is how often memory that is kept for reuse is let go, or a process would stay as large
	// as its worst backlog made it. To allocate what is needed again that often costs next to nothing.
	GiveBack = 10 * time.Second
)

// Clients of Redis's protocol.
const (
	// RESPStall closes a connection that does not read its replies, or does not log in. It
	// outlasts a pause for garbage collection, and a person who types AUTH.
	RESPStall = 30 * time.Second
	// Linger is how long a finished connection waits for the client to close. If we closed first, with
	// input unread, the kernel would reset the connection, and the client could lose the last reply.
	Linger = 500 * time.Millisecond
	// RESPBrowse ends a SCAN or its like that cannot finish. It allows for GiveUp, since a scan may wait for a barrier.
	RESPBrowse = 5 * time.Second
	// SpreadScript is how long a replica waits for its peers to confirm a script. Most likely the client's next command takes longer to reach them.
	SpreadScript = 250 * time.Millisecond
	// AskAboutScript is how long an edge waits for a replica to take or find a script. It allows for a few SpreadScript in turn.
	AskAboutScript = time.Second
	// RESPPurge is when TH.PURGE stops beginning new pages, so that it answers before clients time out.
	RESPPurge = time.Second
	// AcceptRetry follows a failed accept. The process is most likely out of files, which passes, and each failure is logged.
	AcceptRetry = 100 * time.Millisecond
)

// Clients of HTTP.
const (
	// HTTPRequest and HTTPResponse are ample for the largest of each on a thin link. Without them, a client
	// that stops halfway through a request, or never reads the response, would keep its place for ever.
	HTTPRequest, HTTPResponse = 10 * time.Second, 30 * time.Second
	// HTTPIdle closes an unused connection. It outlasts HTTPClientIdle and the 90 s of Go's own
	// clients, so that no request is sent on a connection that is just being closed.
	HTTPIdle = 2 * time.Minute
)

// Clients of gRPC, such as Envoy.
const (
	// GRPCHandshake and GRPCRequest are for a connection's preface and for a call's body. They have HTTPRequest's reason.
	GRPCHandshake, GRPCRequest = HTTPRequest, HTTPRequest
	// GRPCShedRequest is the longest that a call which is shed waits for its body. A quarter of
	// its own timeout is the limit if that is less, so that the refusal is back in time.
	GRPCShedRequest = time.Second
	// A client is pinged after GRPCPing of silence, and dropped at GRPCGone, which frees the place of
	// one that has vanished. The 20 s between them are what gRPC's own keepalive allows.
	GRPCPing, GRPCGone = time.Minute, GRPCPing + 20*time.Second
	// EnvoyOutage without any answer from the cluster is an outage, and no longer a flood. It is ten times
	// the round trip of a cluster that is overloaded. Until then, the calls that are shed refuse their requests.
	EnvoyOutage = 250 * time.Millisecond
	// OutageLook is how often an edge that waits for the cluster looks whether it still does. It notices
	// an outage later by two or three of these.
	OutageLook = EnvoyOutage / 10
	// One of several groups that owes answers and gives none is sent a probe after GroupProbe, which few commands take.
	// At GroupDown its commands fail. That outlasts several elections, and is how long it can hold up a shared connection.
	GroupProbe, GroupDown = 100 * time.Millisecond, 400 * time.Millisecond
	// A group that has just been given slots is ready within milliseconds. Until GroupProbe, commands that wait for it have it pinged every NewGroupPing.
	NewGroupPing = 2 * time.Millisecond
	// GroupsGather is how long a new edge or Go client that has one group waits for the rest, before it says that it is
	// ready without them. Groups that start together are ready a moment apart, and it may take a ping to hear of that.
	GroupsGather = 2 * LongestPing
	// PlansApart is how long groups may seem to have different plans before an edge reads all their records to mend that.
	// After any change they seem so until the next pings. A repair that has failed is tried again after PlansAgain.
	PlansApart, PlansAgain = 2 * LongestPing, 30 * time.Second
	// EndCall is how long the Go client goes on trying to end a call, and how long it relies on a receipt. A last try
	// may then be held up for five seconds, and still comes within the 30 that the shortest receipt lasts.
	EndCall = 20 * time.Second
	// A report of usage that could not be charged is tried again after FirstResendOfUsage, in which others can be added to it.
	// The pause doubles while nothing is charged, up to LongestResendOfUsage, which is how late a budget can be after an outage.
	FirstResendOfUsage, LongestResendOfUsage = 10 * time.Millisecond, 500 * time.Millisecond
	// LateUsage is how long a report may be on its way, and still count though its window has ended. It outlasts a failover, since
	// the call may be a request's own, which fails if it counts nowhere. After a date was refused, none is given for UndatedUsage.
	LateUsage, UndatedUsage = time.Second, 10 * time.Second
	// LeftUsage is how long after an edge's end another may charge the reports that it left. That outlasts
	// a supervisor's longest pause between restarts. Later, an operator may have charged them by hand.
	LeftUsage = time.Hour
	// LeftUsageReceipt is how long the store remembers that such a report was charged, by the edge or by the operator.
	// It is the longest that --max-id-life allows by default.
	LeftUsageReceipt = 7 * 24 * time.Hour
	// RepeatOfEnd is how long after a try of an account's end that may have run a repeat surely finds its receipt.
	// That lasts at least 30 s, and the replicas take no try that has been held up for over five.
	RepeatOfEnd = 20 * time.Second
	// SaveOfUsage is between an edge's looks for waiting reports that are not yet synced. A power cut loses those, and counts as one.
	// A save that takes long is followed by a longer pause, of up to LongestSaveOfUsage.
	SaveOfUsage, LongestSaveOfUsage = 100 * time.Millisecond, time.Second
	// CopyOfUsageRetry is between tries to write those reports to a file that had no room for them. Each try may write megabytes.
	CopyOfUsageRetry = 10 * time.Second
	// RuleRecord is how often an edge reads the store's record of a rate limit that is in use, which an edge with other rules
	// may have written. A rule counts for RuleRecordTrusted after the last success; then its calls wait for another.
	// A record in use is written again each RuleRecordRenewal, and outlasts its rule's counts by twice that.
	RuleRecord, RuleRecordTrusted, RuleRecordRenewal = time.Minute, time.Hour, 24 * time.Hour
	// RuleInUse is how long after the last sign of an edge with another shape of a rule its keys get our hits too. Such a
	// sign is written and read once in each RuleRecord, and dated by whole ones.
	RuleInUse = 5 * RuleRecord
	// EnvoyPort is how long a new edge keeps that closed while it does not know its store, so that Envoy asks another edge.
	// It is longer than the wait for a group that is down. After it the cause is an outage, whose reports the edge must keep.
	EnvoyPort = time.Second
	// GRPCDrain is how long open calls may go on in a shutdown. It ends within a ShutdownStep.
	GRPCDrain = 5 * time.Second
	// GRPCAcceptRetry follows a failed accept. The process is short of files or memory, which passes.
	GRPCAcceptRetry = 50 * time.Millisecond
)

// The operator's pages and tools.
const (
	// Page is how long a client may take to read a page. Until then the page holds buffers that others could use.
	Page = 5 * time.Second
	// DownloadStall ends a download whose reader has stopped. It is keeping the
	// others waiting.
	DownloadStall = 30 * time.Second
	// RuntimeTraceLag is how far the reader of Go's execution trace may fall behind. The runtime
	// cannot slow that down, and keeps all that has not been read.
	RuntimeTraceLag = 3 * time.Second
	// StatusGather keeps one frozen replica from holding up the view of the rest. It counts from the first answer.
	StatusGather = 800 * time.Millisecond
	// StatusFirstAnswer allows for a lookup, a handshake and a request from the other side of the world.
	StatusFirstAnswer = 2500 * time.Millisecond
	// PastEveryStamp is how far a client must see the store's time beyond a moment, to take it that no command will run
	// before that. It is far more than LateStamp, and than the client's error in that time.
	PastEveryStamp = time.Second
	// Status is for the whole of the status command. It allows for a connection, and a StatusGather by the process that is asked.
	Status = 5 * time.Second
	// SteadyCaller is how long a new client may take to connect to all the members that it is told of.
	SteadyCaller = time.Second
	// StatusRetry is the wait between two looks of status --wait. A person sees no delay, and a replica no load.
	StatusRetry = 200 * time.Millisecond
	// ImportPage is how long import waits for a page of keys, which can be 48 MB, or repeats one that the cluster refuses.
	ImportPage = time.Minute
	// HTTPClientIdle is how long the tools keep an unused connection, so that they close it before HTTPIdle does.
	HTTPClientIdle = time.Minute
)
