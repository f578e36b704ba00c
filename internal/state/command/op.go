package command

import "encoding/binary"

// Kind says what a command does. The values are part of the disk format.
type Kind uint8

// The kinds of Op, each with the fields that it uses besides Key. Add none to this list,
// since that would renumber the next one. A new kind goes just before OpKindsEnd.
const (
	KindAdd      Kind = iota + 1 // TH.ADD: N
	KindDebit                    // TH.DEBIT: N; FlagForce or FlagRefund
	KindTake                     // TH.TAKE: N, Limit, PeriodMs, Burst (0 means Limit); FlagForce or FlagRefund
	KindWindow                   // TH.WINDOW: N, Limit, PeriodMs; FlagForce or FlagRefund
	KindReserve                  // TH.RESERVE: Hold, N, TTLMs
	KindSettle                   // TH.SETTLE: Hold, N
	KindThrottle                 // CL.THROTTLE: Burst (max_burst), Limit (count), PeriodMs, N (quantity)
	KindGet                      // GET
	KindSet                      // SET, SETEX, PSETEX: N, TTLMs (0 means none); FlagNX, FlagXX, FlagGet, FlagKeepTTL, FlagAt
	KindSetNX                    // SETNX: N
	KindGetDel                   // GETDEL
	KindDel                      // DEL, UNLINK
	KindExists                   // EXISTS
	KindType                     // TYPE
	KindIncrBy                   // INCR, INCRBY, DECR, DECRBY: N
	KindExpire                   // EXPIRE and its variants: TTLMs; FlagNX, FlagXX, FlagGT, FlagLT, FlagAt
	KindTTL                      // TTL
	KindPTTL                     // PTTL
	KindPersist                  // PERSIST
	KindForget                   // TH.FORGET; its Key is a TH.ONCE id
	clientKindsEnd
)

// The kinds of Op that are only parts of a call or of a commit.
const (
	KindDeclare    Kind = iota + clientKindsEnd // a key that a call may use: N (its caller's Access there)
	KindExpectKey                               // Facts, with FlagFacts; or else N (zero for any value, or a digest)
	KindExpectHold                              // Hold, and the same
	KindExpectID                                // the same; its Key is a TH.ONCE id
	KindPut                                     // an opaque value: Hold (its bytes), N (its type, such as OpaqueHash), TTLMs (a Unix time, or 0)

)

const (
	// KindInspect is TH.INSPECT: Limit, PeriodMs and Burst as for KindTake, or all zero. No group or TH.ONCE may hold it.
	KindInspect = KindPut + 1
	// KindWatch is WATCH of one key: N (1 if a missing key may be given a record, or else 0). See watch.go.
	KindWatch = KindInspect + 1
	// KindExpectVersion is a part of a commit: N (the Time of the key's Version); FlagNX (any other).
	KindExpectVersion = KindWatch + 1
	// KindSlide is TH.SLIDE, with the fields and options of a KindWindow.
	KindSlide = KindExpectVersion + 1
	// KindPlan is TH.PLAN, and its Key is a plan's name: FlagPlan (set), FlagGet, or neither (delete). It stands alone. See also PlanCopy.
	KindPlan = KindSlide + 1
	// KindAccount is any command on an account: Hold, N. It stands alone. See account.go.
	KindAccount = KindPlan + 1
	// OpKindsEnd follows the last kind of Op, to size tables with.
	// docs/internals/adding-a-command.md lists what else a new kind needs.
	OpKindsEnd = KindAccount + 1
)

// The kinds of group, each with the parts that it takes.
const (
	KindAll     Kind = iota + 32 // TH.ALL: KindDebit, KindTake, KindWindow, KindSlide, KindReserve
	KindMGet                     // MGET: KindGet
	KindMSet                     // MSET: KindSet without options
	KindMDel                     // DEL of several keys: KindDel
	KindMExists                  // EXISTS of several keys: KindExists
	KindMulti                    // MULTI..EXEC: any command but KindMulti, KindCommit and KindNumbered
	KindCall                     // KindDeclare: see call.go
	KindCommit                   // expectations, then writes: see commit.go
	KindHold                     // TH.HOLD, only behind KindOnce: see joint.go
	KindClose                    // TH.CLOSE, likewise
	KindSpend                    // TH.SPEND: the sources of one SPEND, see spend.go
)

// The kinds of prefix, which wrap one command.
const (
	KindOnce     Kind = iota + 48 // TH.ONCE
	KindNumbered                  // a command of a client session
)

// The kinds that only a replica makes, for the log. Package claim encodes them, and Validate refuses them.
const (
	KindClaims      Kind = iota + 62 // a proposer's claims on tenants' shares
	KindConditional                  // a command, behind what its proposer relied on
)

// KindResizeFeed is another that only a replica makes: see feed.go.
const KindResizeFeed Kind = 61

// IsOp reports whether k is the kind of a single Op.
func (k Kind) IsOp() bool { return k >= KindAdd && k < OpKindsEnd }

// IsGroup reports whether k is the kind of a group.
func (k Kind) IsGroup() bool { return k >= KindAll && k <= KindSpend }

// FitsInTransaction reports whether a client's command of this kind may be a part of a KindMulti.
func (k Kind) FitsInTransaction() bool { return mayHold(KindMulti, k) }

// NamesID reports whether the Key of such an op is a TH.ONCE id, or the name of a plan.
func (k Kind) NamesID() bool { return k == KindForget || k == KindExpectID || k == KindPlan }

// Flags are an Op's options.
type Flags uint16

const (
	// FlagForce charges even when there is no room; the reply still says
	// whether there was. In TH.ALL the check is charged whatever the verdict.
	// A limit's retry_after_ms allows for the charge, even if there was room.
	FlagForce Flags = 1 << iota
	// FlagRefund gives N back, and is always granted. A window or bucket stops
	// at nothing used. In TH.ALL it takes effect whatever the verdict.
	FlagRefund
	FlagNX      // only if there is no key (SET) or no expiry (EXPIRE)
	FlagXX      // only if there is one
	FlagAt      // TTLMs is a Unix time, not a duration
	FlagGet     // reply with the old value
	FlagKeepTTL // keep the key's expiry
	FlagGT      // only if the new expiry is later
	FlagLT      // only if the new expiry is sooner
	// FlagFacts says that an expectation has Facts.
	FlagFacts
	// FlagActual marks the parts of a KindClose: N is the real cost, in place of what was held.
	FlagActual
	FlagSpend // the first source of a SPEND
	FlagThen  // a later one
	FlagUpTo  // the SPEND takes as much as there is, up to N
	// FlagPlan says that Facts names a source's plan, or is the Plan that a KindPlan sets.
	FlagPlan
)

// Probe is an amount that asks a bucket or a window for nothing, but as a charge does: it needs
// room for the key, and sets its rate. It is refused, and that is not counted as a verdict.
const Probe = 1<<63 - 1

// NumberLimit is the limit of a sliding window that only keeps a number, as a spender can do in no other
// way. In a TH.ALL, charging it is not counted as a request for quota.
const NumberLimit = 1 << 50

// KeepsNumber reports whether the op is on such a window.
func (op *Op) KeepsNumber() bool {
	return op.Limit == NumberLimit && op.Kind == KindSlide
}

// SlidingSteps is how many steps the period of a sliding window has. A grant counts until a period after the end of its step.
const SlidingSteps = 16

// Op is one operation on one key. Fields that its Kind does not use are ignored.
type Op struct {
	Kind  Kind
	Flags Flags
	// Place is not encoded. Whoever has decoded the op may note here where it keeps more about it.
	Place    uint32
	Key      []byte
	Hold     []byte
	N        int64
	Limit    int64
	PeriodMs int64
	Burst    int64
	TTLMs    int64
	// Facts is what an expectation must find, as package quota spells that. See also FlagPlan.
	Facts []byte
}

// Fields says which of an Op's fields are encoded.
type Fields uint8

// The fields besides Key and Flags.
const (
	HasHold Fields = 1 << iota
	HasN
	HasRate // Limit and PeriodMs
	HasBurst
	HasTTL
)

// shapes describes each kind of Op.
var shapes = [kindMask + 1]struct {
	name   string
	fields Fields
	flags  Flags // the options allowed
	mode   Mode
	access Access
}{
	KindAdd:      {"th.add", HasN, 0, ModeAdd, AccessSpend},
	KindDebit:    {"th.debit", HasN, FlagForce | FlagRefund, ModeWrite, AccessSpend},
	KindTake:     {"th.take", HasN | HasRate | HasBurst, FlagForce | FlagRefund, ModeWrite, AccessSpend},
	KindWindow:   {"th.window", HasN | HasRate, FlagForce | FlagRefund, ModeWrite, AccessSpend},
	KindSlide:    {"th.slide", HasN | HasRate, FlagForce | FlagRefund, ModeWrite, AccessSpend},
	KindReserve:  {"th.reserve", HasHold | HasN | HasTTL, 0, ModeWrite, AccessSpend},
	KindSettle:   {"th.settle", HasHold | HasN, 0, ModeWrite, AccessSpend},
	KindThrottle: {"cl.throttle", HasN | HasRate | HasBurst, 0, ModeWrite, AccessSpend},
	KindGet:      {"get", 0, 0, ModeRead, AccessRead},
	KindSet:      {"set", HasN | HasTTL, FlagNX | FlagXX | FlagGet | FlagKeepTTL | FlagAt, ModeWrite, AccessAdmin},
	KindSetNX:    {"setnx", HasN, 0, ModeWrite, AccessAdmin},
	KindGetDel:   {"getdel", 0, 0, ModeWrite, AccessAdmin},
	KindDel:      {"del", 0, 0, ModeWrite, AccessAdmin},
	KindExists:   {"exists", 0, 0, ModeRead, AccessRead},
	KindType:     {"type", 0, 0, ModeRead, AccessRead},
	KindIncrBy:   {"incrby", HasN, 0, ModeWrite, AccessSpend},
	KindExpire:   {"expire", HasTTL, FlagNX | FlagXX | FlagGT | FlagLT | FlagAt, ModeWrite, AccessAdmin},
	KindTTL:      {"ttl", 0, 0, ModeRead, AccessRead},
	KindPTTL:     {"pttl", 0, 0, ModeRead, AccessRead},
	KindPersist:  {"persist", 0, 0, ModeWrite, AccessAdmin},
	KindForget:   {"th.forget", 0, 0, ModeWrite, AccessAdmin},
	KindInspect:  {"th.inspect", HasRate | HasBurst, 0, ModeRead, AccessRead},
	KindWatch:    {"watch", HasN, 0, ModeWrite, AccessRead},
	KindPlan:     {"th.plan", 0, FlagPlan | FlagGet, ModeWrite, AccessAdmin},
	KindAccount:  {"th.account", HasHold | HasN, 0, ModeWrite, AccessAdmin},

	KindDeclare:    {"declare", HasN, 0, ModeWrite, AccessRead},
	KindExpectKey:  {"expect key", HasN, FlagFacts, ModeWrite, AccessAdmin},
	KindExpectHold: {"expect hold", HasHold | HasN, FlagFacts, ModeWrite, AccessAdmin},
	KindExpectID:   {"expect id", HasN, FlagFacts, ModeWrite, AccessAdmin},
	KindPut:        {"put", HasHold | HasN | HasTTL, FlagLife, ModeWrite, AccessAdmin},

	KindExpectVersion: {"expect version", HasN, FlagNX, ModeWrite, AccessAdmin},

	KindCall:     {name: "call"},
	KindCommit:   {name: "commit"},
	KindAll:      {name: "th.all"},
	KindHold:     {name: "th.hold"},
	KindClose:    {name: "th.close"},
	KindSpend:    {name: "th.spend"},
	KindMGet:     {name: "mget"},
	KindMSet:     {name: "mset"},
	KindMDel:     {name: "del"},
	KindMExists:  {name: "exists"},
	KindMulti:    {name: "multi"},
	KindOnce:     {name: "th.once"},
	KindNumbered: {name: "numbered"},
}

// String is the command's name in lower case.
func (k Kind) String() string {
	if k > kindMask || shapes[k].name == "" {
		return "unknown"
	}
	return shapes[k].name
}

// Fields says which fields an op of this kind uses.
func (k Kind) Fields() Fields { return shapes[k&kindMask].fields }

// Flags are the options that an op of this kind may have.
func (k Kind) Flags() Flags { return shapes[k&kindMask].flags }

// Mode is how an op of this kind usually uses its key. [Command.Mode] knows the exceptions.
func (k Kind) Mode() Mode { return shapes[k&kindMask].mode }

// Append encodes the op, as a whole command or as the next part of a group.
func (op Op) Append(dst []byte) Command {
	first, has := byte(op.Kind&kindMask), shapes[op.Kind&kindMask].fields
	if op.Flags != 0 {
		first |= flagsBit
	}
	dst = AppendBytes(append(dst, first), op.Key)
	if op.Flags != 0 {
		if dst = binary.AppendUvarint(dst, uint64(op.Flags)); op.Flags.Any(FlagFacts | FlagPlan) {
			dst = AppendBytes(dst, op.Facts)
		}
	}
	if has&HasHold != 0 {
		dst = AppendBytes(dst, op.Hold)
	}
	if has&HasN != 0 {
		dst = binary.AppendVarint(dst, op.N)
	}
	if has&HasRate != 0 {
		dst = binary.AppendVarint(binary.AppendVarint(dst, op.Limit), op.PeriodMs)
	}
	if has&HasBurst != 0 {
		dst = binary.AppendVarint(dst, op.Burst)
	}
	if has&HasTTL != 0 {
		dst = binary.AppendVarint(dst, op.TTLMs)
	}
	return dst
}

// Op decodes the Op that comes next.
func (r *Reader) Op(op *Op) { r.moveTo(opAt(r.data, r.at, op)) }

func opAt(data []byte, at int, op *Op) (next int) {
	if *op = (Op{}); at >= len(data) {
		return len(data) + 1
	}
	first := data[at]
	has := shapes[first&kindMask].fields
	op.Kind = Kind(first & kindMask)
	x, at := uvarintAt(data, at+1)
	op.Key, at = bytesAt(data, x, at)
	if first&flagsBit != 0 {
		x, at = uvarintAt(data, at)
		if op.Flags = Flags(min(x, 1<<16-1)); op.Flags.Any(FlagFacts | FlagPlan) {
			x, at = uvarintAt(data, at)
			op.Facts, at = bytesAt(data, x, at)
		}
	}
	if has&HasHold != 0 {
		x, at = uvarintAt(data, at)
		op.Hold, at = bytesAt(data, x, at)
	}
	if has&HasN != 0 {
		x, at = uvarintAt(data, at)
		op.N = signed(x)
	}
	if has&HasRate != 0 {
		x, at = uvarintAt(data, at)
		op.Limit = signed(x)
		x, at = uvarintAt(data, at)
		op.PeriodMs = signed(x)
	}
	if has&HasBurst != 0 {
		x, at = uvarintAt(data, at)
		op.Burst = signed(x)
	}
	if has&HasTTL != 0 {
		x, at = uvarintAt(data, at)
		op.TTLMs = signed(x)
	}
	return at
}
