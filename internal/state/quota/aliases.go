package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/draft"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

// The names of this package's parts that its users need.

type Acknowledged = entry.Acknowledged
type Admission = room.Admission

var Agree = entry.Agree

type Allotment = room.Allotment
type Bands = changes.Bands
type Changes = changes.Changes

var ClaimsBytes = price.ClaimsBytes

type Config = capacity.Config
type Contests = eval.Contests
type Copier = store.Copier

var CutChange = changes.Cut
var CutEntry = entry.Cut

type Decision = room.Decision

const DefaultMaxHoldLife = capacity.DefaultMaxHoldLife
const DefaultMaxIDLife = capacity.DefaultMaxIDLife

var DigestOfKey = record.DigestOfKey

type Digester = entry.Digester
type Draft = draft.Draft
type Entry = entry.Entry

const EntryBucket = record.KindBucket
const EntryCounter = record.KindCounter
const EntryHash = record.KindHash
const EntryHold = record.KindHold

type EntryKind = record.Kind

const EntryList = record.KindList
const EntryNothing = record.KindNothing
const EntryOnce = record.KindOnce
const EntryOutcome = record.KindOutcome
const EntryPage = record.KindPage
const EntryPaged = record.KindPaged
const EntrySession = record.KindSession
const EntrySet = record.KindSet
const EntrySliding = record.KindSliding
const EntrySortedSet = record.KindSortedSet
const EntryString = record.KindString
const EntryWindow = record.KindWindow

var ErrEntry = entry.ErrMalformed

type Filter = entry.Filter

var FilterForChanges = entry.FilterForChanges
var FilterForChunks = entry.FilterForChunks
var FilterForState = entry.FilterForState

type Finding = room.Finding
type Footprint = price.Footprint

var Glance = eval.Glance

type HeldPart = entry.HeldPart
type Int128 = int128.Int

var Int128From = int128.From
var IsGlanceWithin = eval.IsGlanceWithin
var IsStaleCommit = txn.IsStaleCommit

type KeyDigest = record.KeyDigest

var MaxAddedBytes = price.MaxAddedBytes
var MaxChangeBytes = price.MaxChangeBytes

const MaxChangeOffset = changes.MaxOffset
const MaxDraftBytes = draft.MaxDraftBytes
const MaxDraftPagesBytes = draft.MaxDraftPagesBytes

var MayBeDigested = record.MayBeDigested

type Moment = entry.Moment

const MostAddedBytes = price.MostAddedBytes

var NewAcknowledged = entry.NewAcknowledged
var NewDraft = draft.New
var NewOwners = entry.NewOwners
var ReadEntries = entry.Read

type Reads = eval.Reads

var ReadsOf = eval.ReadsOf

type SavedBytes = store.SavedBytes

const SavesChanges = changes.Saved

var SharesGlance = eval.SharesGlance

type Shift = entry.Shift
type Summary = room.Summary
type TenantUse = room.TenantUse
type Ticket = room.Ticket
type Timing = txn.Timing

var TooLarge = room.TooLarge

type WriteSum = store.WriteSum
