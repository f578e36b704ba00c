# Journal

Why Tallyhouse is as it is: each decision with its options and numbers, the designs that lost, and
[the bugs that were found](bugs/README.md).
An entry tells what was true when it was written, and a later one may replace it. For what is true now, read
[the documents](../docs/README.md). The code of the losing designs is in [experiments/](../experiments/README.md).

## Key decisions

| question | chosen | what lost | entry |
|---|---|---|---|
| The number to improve | The share of requests that miss 20 ms in the worst 10 seconds. | p99 alone, which hides a total stall of almost 100 ms. | [1](01-main-job-and-target.md) |
| Collisions | Fast and classic ballots overlap, so commands that commute go on. | The protocol as published, where one collision stops all; a coordinator in every quorum, which is one sequence again. | [2](02-overlapping-ballots.md), [27](27-ballots-compared.md) |
| Commands that commute | No reply or digest keeps a trace of their order, or of when a replica swept. | The obvious code, such as removing a counter at zero, or an add that records its time. | [13](13-making-commands-commute.md) |
| A command's time | The votes check its stamp, and a late batch runs at a later time. | Asking a majority for the time first: one more round trip, and no help for a batch that is held up afterwards. | [1300](1300-the-vote-is-the-question-for-the-time.md) |
| Finding conflicts | The proposer describes its batch's keys. | Every replica decoding every command, which took a third more of the protocol's time; trusting an edge's description, which could make replicas differ. | [6402](6402-the-proposer-describes-its-batch.md) |
| Slow replicas | A majority waits for nobody. | Keeping the pace of the fourth of five, which let two slow or returning replicas get half of all requests refused; a plain pause. | [9500](9500-a-majority-waits-for-nobody.md), [6403](6403-an-understudy.md) |
| A start after a reboot | A bare majority waits for the others, or for an operator. | Serving at once, which let one old disk undo a debit. | [134](134-one-old-disk-undid-a-debit.md) |
| Changing the voters | One barrier ends an epoch, and the next begins from there. | Joint quorums, which add a second set to every fast quorum. | [1890](1890-changing-the-voters.md) |
| Many gateways | Stateless edges batch for them, since packets are the first limit. | Direct connections alone: on the machines measured, a bare echo had a p99 of about a second at 60,000 lone requests a second. | [3](03-edges.md) |
| A request's path | One thread reads the sockets, runs the protocol and writes. | A debit that met 14 goroutines. That version took twice the cores, though its peak was higher. | [64](64-one-thread-for-the-request-path.md) |
| Applying commands | One executor, on a thread beside the protocol's. It shares accounts out among helpers, by customer. | Applying on the protocol's thread, which missed ten times as often in one run; several executors for keys, which lost to the cost of handing commands between cores. | [87](87-the-executor.md), [1831](1831-more-threads-for-the-executor.md), [10000](10000-accounts-in-lanes.md) |
| Overload | Replicas measure their queue, a user's commands are refused once its own has stayed old, and patience is declared. | Seven triggers; inferring the queue from round trips, which left answers late; guessing loaders from their timing. | [6700](6700-overload-goes-by-age.md), [6702](6702-patience-is-declared.md), [7500](7500-the-queue-is-measured.md) |
| A connection's order | The edge keeps it, in packs whose commands name their predecessors. | One stream in strict order, where one slow command holds up all; the order of a lane alone, which the model refutes. | [6501](6501-the-edge-keeps-the-whole-order.md) |
| The slowest requests | A thread that waits for a core claims an idle one. | Spinning, and quicker paces, which cost cores and left p99 as it was or worse. | [6801](6801-a-core-for-each-thread.md) |
| Keys in memory | Slabs under an extendible index, with no pause that grows with the keys. | Go's map, which the collector scans; hashed pages, which waste room; a log, which needs compacting. | [10](10-the-table.md) |
| The log | One sync for a group, with a page of parity to mend it. | Two syncs in a row; a second copy of each group, which the disk has no speed for. | [1681](1681-one-sync-for-a-group.md) |
| Checkpoints | Only changes are saved, and merged into the base at one agreed cut. | Walking all keys, which ran 70 to 83% of the time with 20 million. | [57](57-checkpoints-of-changes.md) |
| Catching up | One stream that a donor pushes. | One piece in each round trip, which never caught up from 40 ms away. | [71](71-catching-up-is-one-stream.md) |
| Staying in bounds | A command counts at the most that it could add, from admission until it is applied. | Judging by what the proposer saw, which put 197 MiB on a disk bound of 16. | [52](52-admission-by-construction.md) |
| A tenant's share | Each proposer claims a cap on what it has unsettled. | Estimates in a proposer's memory, which a restart lost; refusing in the state machine, which makes each tenant one hot key. | [1320](1320-claims-on-a-share.md) |
| Scripts | One replica runs a script, and proposes what it did. | Running it on every replica: quicker for one caller, but long loops delayed everybody. | [90](90-where-scripts-run.md) |
| Plans and allowances | A plan is an id that never ends, and its use is a record beside the key. | A file on each replica, which they reload at different moments; a key for each period, which a command cannot name. | [1930](1930-where-plans-and-books-live.md) |
| Accounts | The store keeps each customer's terms, in one record for each level, and a command names one path. | Sending every limit with each call, which peaks at under half the rate; tiers by number, which a restore could confuse. | [5401](5401-accounts-as-a-pure-package.md), [7100](7100-accounts-in-the-machine.md) |
| Accounts behind Envoy | An edge keeps each call's end before it first tries it. | Keeping it only after a failure, where the estimate overtakes the real cost; one sender for all, which manages 20,000 a second. | [7301](7301-accounts-behind-envoy.md) |
| More than one cluster | Groups own hash slots, as part of their state. In a split, a command stays with the parent until that answers. | Slots in a flag, which replicas could differ on; sending it to the child at once, which charged twice in the model. | [1720](1720-fixed-groups.md), [1910](1910-the-split.md) |
| Upgrades | An operator activates a format, and a barrier brings it into force. | Stopping all five; activating automatically, which closes the way back unattended. | [106](106-upgrades-without-a-stop.md) |
| Old formats | Old data recovers in its own format, at frozen prices, and clients wait until a newer one is activated. | Serving on, with wrong answers that could not be mended; converting each folder alone, which loses acknowledged commands; a second engine for old logs. | [5050](5050-no-service-in-old-formats.md), [5400](5400-format-9-recorded-and-priced.md) |
| Judging a history | The order of a counter's commands is read off its balances. | A general search, which did not finish in 30 seconds with 25 replies lost. | [22](22-judging-histories.md) |

## Adding an entry

Write `NUMBER-title.md` here, or in `bugs/` if it is about single bugs. Begin it with a `# Title` line, and run
`go test ./docs -run Journal -update`. A decision is listed last until its number is in [topics.txt](topics.txt).

<!-- Generated from the entries' titles by: go test ./docs -update -->

## The job, and the first version

- 1: [The main job, its number and the target](01-main-job-and-target.md)
- 3: [Packets, not commands, are the first limit](03-edges.md)
- 6: [The first version that worked, and what broke it first](06-first-working.md)

## The protocol

- 2: [Fast and classic ballots overlap](02-overlapping-ballots.md)
- 4: [Five choices in building the protocol](04-the-protocol-as-built.md)
- 13: [Making commands really commute](13-making-commands-commute.md)
- 16: [The transport between replicas loses frames on purpose](16-peer-transport.md)
- 26: [Exhaustive models, and the holes found by attack](26-models-and-holes.md)
- 27: [Overlapping ballots against the alternatives, in simulation](27-ballots-compared.md)
- 43: [A freeze that fits inside the deadline](43-a-freeze-inside-the-deadline.md)
- 98: [The protocol stands alone](98-the-protocol-stands-alone.md)
- 109: [The replica only wires its parts](109-the-replica-only-wires.md)
- 111: [Ordinary words, and lessons that print their messages](111-ordinary-words.md)
- 112: [Commands apart from the state, and no hooks in a release](112-layers.md)
- 116: [Learning it, and adding a command, from the repository alone](116-from-the-repository-alone.md)
- 117: [Tenants, the audit log and an upgrade, from the documents alone](117-operating-from-the-documents-alone.md)
- 128: [One meaning for each word, one place for timeouts, and no hooks](128-one-meaning-one-place-no-hooks.md)
- 1620: [Closing old stamps](1620-closing-old-stamps.md)
- 1621: [Roles that own their fields](1621-roles-that-own-their-fields.md)
- 1622: [The protocol's work for each command](1622-the-protocols-work-for-each-command.md)
- 1623: [Pace the batches, and not the loop](1623-pace-the-batches-and-not-the-loop.md)
- 2110: [Rarer elections cost more than they save](2110-rarer-elections-cost-more.md)
- 5450: [The replica is twelve packages, and the request path sees it through ten methods](5450-the-replica-in-twelve-packages.md)
- 8700: [Types with one job, a client without the edge, and a product that did not shrink](8700-no-type-with-many-jobs.md)
- 6400: [Fast ballots stay, though one sequence is quicker](6400-fast-ballots-stay.md)
- 6401: [Four delays under load](6401-four-delays-under-load.md)
- 6402: [The proposer describes its batch](6402-the-proposer-describes-its-batch.md)
- 6403: [An understudy](6403-an-understudy.md)
- 6404: [A coordinator that fails under load](6404-a-coordinator-that-fails-under-load.md)
- 7601: [Where a fault at the peak is felt](7601-where-a-fault-at-the-peak-is-felt.md)
- 8302: [What a restart costs the others](8302-a-restart-beside-others.md)

## Commands, holds and books

- 1340: [A settled hold leaves a tombstone](1340-a-settled-hold-leaves-a-tombstone.md)
- 1341: [A commit counts its key's holds](1341-a-commit-counts-its-keys-holds.md)
- 1342: [What a repeat is granted, and a throttle's new rate](1342-what-a-repeat-is-granted.md)
- 1362: [Listings begin with a fence](1362-listings-begin-with-a-fence.md)
- 1363: [One name and one rule for an id](1363-one-name-and-one-rule-for-an-id.md)
- 1740: [One hold for a whole request](1740-one-hold-for-a-whole-request.md)
- 1741: [What a bucket gets back](1741-what-a-bucket-gets-back.md)
- 1770: [A bucket counts what is taken](1770-a-bucket-counts-what-is-taken.md)
- 1850: [A joint hold is one record](1850-a-joint-hold-is-one-record.md)
- 1851: [A full store, a deleted key's holds, and scripts with holds](1851-full-stores-deleted-holds-and-scripts-with-holds.md)
- 1930: [Where plans and books live](1930-where-plans-and-books-live.md)
- 1931: [Credits in order, and books that close](1931-credits-in-order.md)
- 1950: [A sliding window](1950-a-sliding-window.md)
- 1951: [A feed of events](1951-a-feed-of-events.md)
- 2010: [Long logs in pages](2010-long-logs-in-pages.md)
- 2011: [Which Redis we are, and what we refuse](2011-which-redis-we-are.md)
- 3030: [A held allowance is an advance](3030-a-held-allowance-is-an-advance.md)
- 4804: [Two attempts at books that forget](4804-two-attempts-at-books-that-forget.md)
- 5000: [A hold finds its counter without books](5000-a-hold-finds-its-counter-without-books.md)
- 5100: [Changes of calendar: lead-ins, and periods of another length](5100-changes-of-calendar.md)
- 5150: [A settle closes its name, or is refused](5150-a-settle-closes-its-name-or-is-refused.md)
- 5151: [Room for alerts](5151-room-for-alerts.md)
- 5401: [Accounts are a pure package, with one record for each level](5401-accounts-as-a-pure-package.md)
- 5402: [The state machine is split into packages](5402-quota-is-split.md)
- 5470: [A judge of accounts, written from the rules](5470-a-judge-of-accounts-written-from-the-rules.md)
- 7100: [Accounts in the state machine](7100-accounts-in-the-machine.md)
- 7200: [Accounts at every front](7200-accounts-at-every-front.md)
- 9000: [Calendars: a record for each length](9000-a-record-for-each-length.md)

## Scripts

- 90: [Scripts run outside the state machine](90-where-scripts-run.md)
- 91: [Opaque values, and what a commit must carry](91-opaque-values.md)
- 92: [A Lua that pays its way](92-a-lua-that-pays-its-way.md)
- 93: [Scripts, measured](93-scripts-measured.md)
- 99: [An attack on what scripts answer](99-an-attack-on-scripts.md)
- 1401: [Keys that a script does not declare](1401-keys-that-a-script-does-not-declare.md)

## Starting, and disks that cannot be trusted

- 33: [A strict start that was not](33-a-strict-start-that-was-not.md)
- 36: [Attacking the start](36-attacking-the-start.md)
- 134: [One old disk undid a debit](134-one-old-disk-undid-a-debit.md)
- 842: [Which starts must wait](842-which-starts-must-wait.md)
- 1461: [A folder that is too old to compare is kept](1461-a-folder-too-old-to-compare-is-kept.md)
- 1972: [Four of five after a power cut](1972-four-of-five-after-a-power-cut.md)

## Time

- 45: [A good clock, spoiled by slow messages](45-a-good-clock-spoiled-by-slow-messages.md)
- 54: [Time runs on when clocks go back](54-time-runs-on.md)
- 1300: [The vote is the question for the time](1300-the-vote-is-the-question-for-the-time.md)
- 1301: [The stamp that nobody can vouch for](1301-the-stamp-that-nobody-can-vouch-for.md)
- 1472: [Which of the clocks' cases have a proof](1472-which-clock-cases-have-a-proof.md)
- 1680: [Anchors that have only waited are tentative](1680-anchors-that-have-only-waited.md)

## Keys in memory, and the bounds

- 10: [A table that never pauses](10-the-table.md)
- 11: [Old values are kept by entry](11-keeping-old-values.md)
- 12: [A million holds on one key](12-holds.md)
- 52: [Admission that counts what a command could do](52-admission-by-construction.md)
- 53: [Ids and holds end, and can be purged](53-ids-and-holds-end.md)
- 65: [A lowered bound, a thin link, and commands that a proposer has not seen](65-a-lowered-bound-and-unseen-commands.md)
- 1320: [Claims on a share](1320-claims-on-a-share.md)
- 1601: [Sweeping a store that is nearly full](1601-sweeping-a-nearly-full-store.md)
- 6100: [A short, wide tree for a counter's holds](6100-a-short-wide-tree-for-holds.md)
- 6101: [Ids stay in the table, and its index takes one line](6101-ids-stay-in-the-table.md)
- 6102: [No barrier waits for a mass of holds](6102-no-barrier-waits-for-a-mass-of-holds.md)
- 6103: [What a session's reply costs](6103-what-a-sessions-reply-costs.md)

## The log, checkpoints and catch-up

- 5: [Release the log at once, overwrite it late](05-truncation-and-catch-up.md)
- 14: [The log: reused files, buffered writes, and marks that tell torn from damaged](14-the-log.md)
- 15: [Snapshot files: two slots, small pieces, light compression](15-snapshot-files.md)
- 44: [The laggard that hovered](44-the-laggard-that-hovered.md)
- 57: [Checkpoints of changes](57-checkpoints-of-changes.md)
- 58: [A catch-up that keeps what it has](58-a-catch-up-that-keeps-what-it-has.md)
- 59: [What checkpoints of changes cost](59-what-checkpoints-of-changes-cost.md)
- 60: [An attack on the saved state](60-an-attack-on-the-saved-state.md)
- 68: [Proof before giving up a state](68-proof-before-giving-up-a-state.md)
- 71: [Catching up is one stream](71-catching-up-is-one-stream.md)
- 72: [Dropped holds in a transfer, and the time left](72-dropped-holds-and-the-time-left.md)
- 73: [Reclaiming is part of applying](73-reclaiming-is-part-of-applying.md)
- 74: [Sectors, failed reads, and sizes that a client could choose](74-sectors-reads-and-sizes.md)
- 95: [A fresh attack on storage, catch-up and the executor](95-a-fresh-attack-on-storage.md)
- 102: [Cleanup in a full store](102-cleanup-in-a-full-store.md)
- 123: [A backup follows a merge](123-a-backup-follows-a-merge.md)
- 124: [Merges on two cores, at the rate that is really kept up](124-merges-on-two-cores.md)
- 1681: [One sync for a group](1681-one-sync-for-a-group.md)
- 1682: [What is left of a write of the log](1682-what-is-left-of-a-write.md)
- 1683: [Cleanup that is late uses several threads](1683-cleanup-on-several-threads.md)
- 1684: [Where a restart takes its time](1684-where-a-restart-takes-its-time.md)
- 1814: [A restart, timed again](1814-a-restart-timed-again.md)
- 4408: [Slowing down for a laggard](4408-slowing-down-for-a-laggard.md)
- 6300: [What cleanup costs, and why a checkpoint was felt](6300-what-cleanup-costs.md)
- 6301: [Replicas take turns at their cleanup](6301-replicas-take-turns.md)
- 6302: [Cleanup and a catch-up, against a baseline](6302-cleanup-and-catch-up-against-a-baseline.md)
- 6303: [What the log's write costs beside the skeleton's](6303-the-logs-write.md)
- 8301: [Where a rejoin takes its time](8301-where-a-rejoin-takes-its-time.md)
- 10400: [A quicker rejoin](10400-a-quicker-rejoin.md)
- 10401: [What checkpoints cost with accounts](10401-what-checkpoints-cost-with-accounts.md)

## The speed of a request

- 7: [Wake-ups, not commands, were the cost](07-wake-ups.md)
- 30: [The CPU that a command and a captured key take](30-cpu-for-each-command.md)
- 38: [Where lone requests waited](38-where-lone-requests-waited.md)
- 41: [One apply loop, and less work in it](41-one-apply-loop.md)
- 46: [Three slow workloads, and two kinds of machine](46-three-slow-workloads.md)
- 49: [Busy neighbours, short slices and a quicker loop](49-busy-neighbours.md)
- 64: [One thread for the request path](64-one-thread-for-the-request-path.md)
- 87: [The executor](87-the-executor.md)
- 88: [Waking threads, and fetching ahead](88-waking-and-fetching.md)
- 89: [Two cores, backups, and needless elections](89-two-cores-backups-and-elections.md)
- 94: [Packets on separate machines](94-packets-on-separate-machines.md)
- 114: [Weighing work by time](114-weighing-work-by-time.md)
- 131: [A bare majority abstains](131-a-bare-majority-abstains.md)
- 1600: [Decode a command once](1600-decode-a-command-once.md)
- 1602: [Executors that own their keys](1602-executors-that-own-their-keys.md)
- 1810: [Where a slow request waits](1810-where-a-slow-request-waits.md)
- 1811: [Hand-offs, pacing and spinning](1811-hand-offs-and-pacing.md)
- 1812: [Sessions' numbers as bits](1812-numbers-as-bits.md)
- 1813: [Steps that follow the log](1813-steps-that-follow-the-log.md)
- 1830: [A leaner executor](1830-a-leaner-executor.md)
- 1831: [More threads for the executor](1831-more-threads-for-the-executor.md)
- 2030: [What each kind of command costs](2030-what-each-kind-of-command-costs.md)
- 2031: [The executor's longest tasks](2031-the-executors-longest-tasks.md)
- 2070: [The executor in a real replica](2070-the-executor-in-a-real-replica.md)
- 6000: [One path for every check](6000-one-path-for-every-check.md)
- 6001: [Where the executor's instructions go](6001-where-the-executors-instructions-go.md)
- 7000: [Following the executor into a real replica](7000-following-the-executor.md)
- 8100: [Accounts, instruction by instruction](8100-accounts-instruction-by-instruction.md)
- 6601: [What a loop waits for](6601-what-a-loop-waits-for.md)
- 6801: [A core for each thread that clients wait for](6801-a-core-for-each-thread.md)
- 7800: [The tail, partly traced](7800-the-tail-traced.md)
- 10500: [Three new mixes, and holds that mostly lapse](10500-three-new-mixes.md)
- 10501: [What format 11 and receipts cost one thread, and what the generator costs](10501-one-thread-of-accounts-and-the-generator.md)
- 10000: [Accounts in lanes](10000-accounts-in-lanes.md)

## Edges and connections

- 17: [A reader for each connection, and a goroutine for each burst of replies](17-a-goroutine-for-each-burst-of-replies.md)
- 18: [Holding back only what shares a key](18-holding-back-only-what-shares-a-key.md)
- 19: [Leave a slow replica early, and copy its commands late](19-hedging.md)
- 20: [One pack at a time, paced by a token bucket](20-pacing.md)
- 31: [A pace that follows the round trip](31-a-pace-that-follows-the-round-trip.md)
- 32: [Edges prefer their own zone](32-edges-prefer-their-own-zone.md)
- 47: [Convoys: two round trips, and not a chain](47-convoys.md)
- 1360: [One owner of a command's bytes](1360-one-owner-of-a-commands-bytes.md)
- 1640: [Withdrawing a number, and room beside a dead session](1640-withdrawing-a-number.md)
- 1641: [Order without round trips](1641-order-without-round-trips.md)
- 1642: [What an edge's pace and sessions cost](1642-what-pace-and-sessions-cost.md)
- 1643: [Sorting a long queue](1643-sorting-a-long-queue.md)
- 1661: [Threads that own their connections](1661-threads-that-own-their-connections.md)
- 1662: [An idle connection holds nothing](1662-an-idle-connection-holds-nothing.md)
- 1871: [Asking for memory ahead](1871-asking-for-memory-ahead.md)
- 1872: [HTTP on the loop](1872-http-on-the-loop.md)
- 1970: [A partition ends the connection](1970-a-partition-ends-the-connection.md)
- 2000: [One master at one address](2000-one-master-at-one-address.md)
- 2050: [An edge never guesses its address](2050-an-edge-never-guesses.md)
- 6500: [An edge keeps a record for each pack](6500-the-pack-is-the-unit.md)
- 6501: [The edge keeps a connection's whole order](6501-the-edge-keeps-the-whole-order.md)
- 6600: [Straight into the pack](6600-straight-into-the-pack.md)
- 6602: [Five interfaces, small and large](6602-five-interfaces-small-and-large.md)
- 6502: [What an edge does when one replica fails at 70% of the peak](6502-faults-at-seventy-percent.md)
- 7700: [A crowd is served in rounds](7700-a-crowd-in-rounds.md)

## Envoy

- 25: [What an Envoy call charges, and in how many commands](25-envoy-charging.md)
- 63: [A cheaper gRPC call](63-a-cheaper-grpc-call.md)
- 1383: [What no edge can do for Envoy in a flood](1383-what-no-edge-can-do-in-a-flood.md)
- 1660: [A shed call gets the verdict of its own rules](1660-a-shed-call-gets-its-own-verdict.md)
- 5200: [Counts across an edit of an Envoy rule](5200-counts-across-an-edit-of-an-envoy-rule.md)
- 5201: [Envoy's settings that lose no usage](5201-envoy-settings-that-lose-no-usage.md)
- 5202: [A report that an edge leaves has a name](5202-a-left-report-has-a-name.md)
- 5501: [A refund goes back by the books](5501-a-refund-goes-back-by-the-books.md)
- 6201: [An Envoy rule counts only with its record](6201-a-rule-counts-only-with-its-record.md)
- 7300: [A waiting report follows its rule](7300-a-waiting-report-follows-its-rule.md)
- 7301: [Accounts behind Envoy](7301-accounts-behind-envoy.md)
- 7302: [Packages for Python and Node](7302-packages-for-python-and-node.md)
- 9230: [One set of rules for the packages](9230-one-set-of-rules-for-the-packages.md)

## Overload

- 21: [Telling overload from a stall](21-overload.md)
- 39: [A storm starves the edge first](39-a-storm-starves-the-edge-first.md)
- 48: [A storm sent straight to the replicas](48-a-storm-at-the-replicas.md)
- 61: [One rule for overload](61-one-rule-for-overload.md)
- 62: [Storms, measured](62-storms-measured.md)
- 75: [Overload without guessing](75-overload-without-guessing.md)
- 76: [Storms of lone requests](76-storms-of-lone-requests.md)
- 104: [Overloads that outlived their cause](104-overloads-that-outlived-their-cause.md)
- 105: [A window for the calls of deep pipelines](105-a-window-for-deep-pipelines-calls.md)
- 120: [A backlog is judged by how it began](120-a-backlog-is-judged-by-how-it-began.md)
- 125: [Deep by the backlog alone](125-deep-by-the-backlog-alone.md)
- 126: [Late connections stand aside](126-late-connections-stand-aside.md)
- 127: [Room for long replies](127-room-for-long-replies.md)
- 515: [Twenty storms](515-twenty-storms.md)
- 1873: [Loaders make way](1873-loaders-make-way.md)
- 1874: [Refusing dials](1874-refusing-dials.md)
- 2100: [Cheaper dials, and quiet addresses first](2100-cheaper-dials-and-quiet-addresses.md)
- 6700: [Overload goes by the age of the queue](6700-overload-goes-by-age.md)
- 6701: [All processes measure the baseline together](6701-the-baseline-is-measured-together.md)
- 6702: [Patience is declared](6702-patience-is-declared.md)
- 7500: [The queue is measured, and not inferred](7500-the-queue-is-measured.md)
- 7510: [Only a stall is excused](7510-only-a-stall-is-excused.md)
- 7701: [Storms over HTTP and gRPC: a sleeping loop kept the processor](7701-a-sleeping-loop-kept-the-processor.md)
- 8200: [A decoy for storms of dials](8200-a-decoy-for-storms-of-dials.md)
- 8201: [An overload lengthens its own path](8201-an-overload-lengthens-its-own-path.md)
- 8202: [Loads that only store are all patient](8202-loads-that-only-store.md)
- 8900: [A decoy that needs no privilege, and two overloads that kept themselves going](8900-a-decoy-that-needs-no-privilege.md)

## Hostile clients

- 40: [HTTP was outside the memory bound](40-counting-http.md)
- 42: [A window for each connection](42-a-window-for-each-connection.md)
- 50: [Strangers make way](50-strangers-make-way.md)
- 51: [Holes that a review found](51-holes-that-a-review-found.md)
- 66: [A second attack, by somebody who wrote none of the mends](66-a-second-attack.md)
- 77: [A share for each user](77-a-share-for-each-user.md)
- 78: [What strangers and TLS may cost](78-what-strangers-and-tls-may-cost.md)
- 79: [Sessions that are small, and taken back](79-sessions-small-and-taken-back.md)
- 96: [One tenant against another](96-one-tenant-against-another.md)
- 107: [A share for each tenant](107-a-share-for-each-tenant.md)
- 119: [A rival tenant](119-a-rival-tenant.md)
- 129: [A tenant at its limit, and what tenants take of the memory](129-a-tenant-at-its-limit.md)

## Voters, followers and groups

- 1700: [Followers](1700-followers.md)
- 1701: [Promoting followers](1701-promoting-followers.md)
- 1720: [Fixed groups](1720-fixed-groups.md)
- 1721: [What groups cost an edge, and what would limit 200](1721-what-groups-cost-an-edge.md)
- 1780: [Operating groups and followers](1780-operating-groups-and-followers.md)
- 1890: [Changing the voters](1890-changing-the-voters.md)
- 1891: [Spares](1891-spares.md)
- 1910: [The split](1910-the-split.md)
- 1911: [What a split costs, and what its tests found](1911-what-a-split-costs.md)
- 1990: [An operator splits a store](1990-an-operator-splits-a-store.md)
- 3130: [One order for changes of plans](3130-one-order-for-changes-of-plans.md)
- 3230: [What follows from a seat](3230-what-follows-from-a-seat.md)

## Formats and upgrades

- 106: [Upgrades without a stop](106-upgrades-without-a-stop.md)
- 1420: [The upgrade is tested against the real release](1420-the-upgrade-is-tested-against-the-real-release.md)
- 1421: [What a backup carries, and where it goes](1421-what-a-backup-carries-and-where-it-goes.md)
- 5050: [No service in old formats](5050-no-service-in-old-formats.md)
- 5400: [Format 9 is recorded, and its prices are literals](5400-format-9-recorded-and-priced.md)
- 9800: [Format 11, and no service below format 10](9800-no-service-below-format-10.md)

## Operating

- 24: [Operating it: founding, local clusters, backups and the status page](24-operating-it.md)
- 55: [Saying why writes fail](55-saying-why-writes-fail.md)
- 84: [Documents that are tested, and one page of figures](84-documents-that-are-tested.md)
- 108: [Seeing who is refused, and who did what](108-seeing-tenants.md)
- 1400: [Settings and users, as people write them](1400-settings-and-users-as-people-write-them.md)
- 1490: [An operator follows the pages](1490-an-operator-follows-the-pages.md)
- 1971: [Backups in S3](1971-backups-in-s3.md)
- 1973: [Import, and the release](1973-import-and-the-release.md)
- 7960: [A shorter manual](7960-a-shorter-manual.md)
- 8600: [The manual, cut again](8600-the-manual-cut-again.md)
- 8620: [A new reader tries the manual](8620-a-new-reader-tries-the-manual.md)

## Testing

- 22: [Judging a history by its balances](22-judging-histories.md)
- 23: [The generator must not be what we measure](23-a-generator-that-is-not-the-bottleneck.md)
- 28: [Checking the promises from outside](28-checking-from-outside.md)
- 29: [Planted bugs, and what they showed about the simulator](29-planting-bugs.md)
- 34: [Soaking, and an overload that a full store kept alive](34-soaking.md)
- 35: [Deciding histories with many lost replies](35-lost-replies-by-the-dozen.md)
- 37: [Hunting rare failures](37-hunting-rare-failures.md)
- 56: [Hostile clients in the simulator and the fault suite](56-hostile-clients-in-the-tests.md)
- 67: [A check after the replacements](67-a-check-after-the-replacements.md)
- 69: [Checking durability at every moment](69-checking-durability.md)
- 70: [Crashes that are aimed, and tests made strict again](70-aimed-crashes-and-strict-tests.md)
- 83: [The fault campaigns, and what they found](83-fault-campaigns.md)
- 97: [The changed tests, and a last check of the promises](97-changed-tests-and-a-last-check.md)
- 110: [Planted bugs that survive renames](110-planted-bugs-that-survive-renames.md)
- 113: [Months of uptime](113-months-of-uptime.md)
- 115: [A check of tenants, front ends, storms and upgrades](115-checking-tenants-storms-and-upgrades.md)
- 118: [Attacking trimmed deltas, stripes and formats](118-attacking-trimming-stripes-and-formats.md)
- 122: [A bucket as a schedule, and other tests that failed by chance](122-a-bucket-as-a-schedule.md)
- 130: [Checks that can be run again](130-checks-that-can-be-run-again.md)
- 132: [The changed tests, and a clock that moved](132-changed-tests-and-a-clock-that-moved.md)
- 1440: [A quick suite and a long one](1440-a-quick-suite-and-a-long-one.md)
- 1441: [Planted bugs in one build](1441-planted-bugs-in-one-build.md)
- 1442: [Planted bugs that only pinned a tuning choice](1442-planted-bugs-that-only-pinned-a-tuning-choice.md)
- 1480: [Version 0.2 as an application meets it](1480-version-0.2-as-an-application-meets-it.md)
- 1500: [Version 0.2, checked from outside](1500-version-0.2-checked-from-outside.md)
- 1742: [Requests and calls in `bench`](1742-requests-and-calls-in-bench.md)
- 1771: [Metering from outside](1771-metering-from-outside.md)
- 1870: [A crowd on one machine](1870-a-crowd-on-one-machine.md)
- 2040: [The assumptions that had no proof](2040-the-assumptions-that-had-no-proof.md)
- 2120: [A move from Redis, tried from outside](2120-a-move-from-redis-tried-from-outside.md)
- 4020: [Standing checks of the operator's tools](4020-standing-checks-of-the-operators-tools.md)
- 4108: [The assumptions, one by one](4108-the-assumptions-one-by-one.md)
- 5300: [Checks that can pass, and that keep their alarms](5300-checks-that-can-pass.md)
- 5350: [One queue for CI, with cores of its own for each job](5350-one-queue-for-ci.md)
- 5530: [The mends of format 10, by other routes](5530-the-mends-of-format-10-by-other-routes.md)
- 5550: [The operator's side of 0.4, tried by other routes](5550-the-operators-side-of-0.4-tried-by-other-routes.md)
- 6200: [Two engines, one history](6200-two-engines-one-history.md)
- 6202: [The soak's rule for a wiped folder](6202-the-soaks-rule-for-a-wiped-folder.md)
- 6930: [Floods in both comparisons](6930-floods-in-both-comparisons.md)
- 6990: [The changed tests, read again](6990-the-changed-tests-read-again.md)
- 7400: [An order for each customer](7400-an-order-for-each-customer.md)
- 7920: [Testing the interfaces of accounts](7920-testing-the-interfaces-of-accounts.md)

## Recorded runs

- 80: [Runs on one machine](80-runs-on-one-machine.md)
- 81: [Runs on separate machines](81-runs-on-separate-machines.md)
- 82: [Soak runs, and the bounds](82-soak-runs.md)
- 100: [One machine, old and new in turn](100-one-machine-old-and-new.md)
- 101: [Separate machines, with the executor](101-separate-machines-with-the-executor.md)
- 121: [Separate machines again](121-separate-machines-again.md)
- 133: [The mission again, the disk, and speed in turn](133-the-mission-and-the-disk.md)
- 370: [The promises after the mends](370-the-promises-after-the-mends.md)
- 420: [What the mends cost](420-what-the-mends-cost.md)
- 430: [A check from outside, in the repository](430-a-check-from-outside.md)
- 740: [What the later mends cost](740-what-the-later-mends-cost.md)
- 1250: [The last timing, and the last checks](1250-the-last-timing-and-checks.md)
- 1460: [The known issues of version 0.1, in full](1460-the-known-issues-of-0.1-in-full.md)
- 1462: [The figures up to version 0.1](1462-the-figures-up-to-0.1.md)
- 1463: [What the mends of format 8 cost](1463-what-format-8-costs.md)
- 1800: [The main job after the first rebuild](1800-the-main-job-after-the-first-rebuild.md)
- 1974: [The new log on separate machines](1974-the-new-log-on-separate-machines.md)
- 2020: [The main job after the second rebuild](2020-the-main-job-after-the-second-rebuild.md)
- 2060: [The fault suite on the rebuilt store](2060-the-fault-suite-on-the-rebuilt-store.md)
- 2080: [The brief's run on separate machines, traced](2080-the-briefs-run-traced.md)
- 2090: [Groups on separate machines](2090-groups-on-separate-machines.md)
- 2112: [Faults at 70% of the peak](2112-faults-at-seventy-percent.md)
- 2130: [The final timing](2130-the-final-timing.md)
- 2140: [The last check of version 0.2](2140-the-last-check-of-0.2.md)
- 3090: [What the mends cost](3090-what-the-mends-cost.md)
- 4600: [The long suites in format 9](4600-the-long-suites-in-format-9.md)
- 4950: [The long suites, on cores of their own](4950-the-long-suites-on-cores-of-their-own.md)
- 4980: [The last timings, and the checks on calm cores](4980-the-last-timings-and-the-checks-on-calm-cores.md)
- 4990: [The last checks of 0.3](4990-the-last-checks-of-0.3.md)
- 6800: [Where the time goes, before the rebuild](6800-where-the-time-goes-before-the-rebuild.md)
- 6803: [The rebuild on separate machines](6803-the-rebuild-on-separate-machines.md)
- 6802: [Where the time goes, after the rebuild](6802-where-the-time-goes-after-the-rebuild.md)
- 7801: [The brief's run, made so that it cannot skip a step](7801-the-briefs-run-again.md)
- 7802: [The brief's run, on crowded hosts](7802-the-briefs-run-on-crowded-hosts.md)
- 7820: [Where the time goes, with accounts](7820-where-the-time-goes-with-accounts.md)
- 7401: [Rounds of the check from outside, with accounts](7401-rounds-of-the-check-from-outside-with-accounts.md)
- 8000: [Every target of 0.4, and where the time goes](8000-every-target-and-where-the-time-goes.md)
- 8400: [Three questions for separate machines](8400-three-questions-for-separate-machines.md)
- 8401: [The brief's run, whole, and groups that share machines](8401-the-briefs-run-whole.md)
- 8402: [The harder target, at full size](8402-the-harder-target.md)
- 8500: [The long checks on the rebuilt engine, packs, credit and accounts](8500-the-long-checks-on-0.4.md)
- 8950: [The last check from outside of 0.4](8950-the-last-check-from-outside-of-0.4.md)
- 9900: [What the first mends of 0.5 cost](9900-what-the-first-mends-of-0.5-cost.md)
- 9901: [The independent checks of 0.4, and of its first mends](9901-the-checks-of-the-first-mends.md)
- 10900: [Where the time goes in three minutes](10900-where-the-time-goes-in-three-minutes.md)
- 10901: [The targets, with lanes](10901-the-targets-with-lanes.md)

## Other decisions

- 5301: [Rounds of the check from outside for 0.4](5301-rounds-of-the-check-from-outside-for-0.4.md)
- 5570: [A record of each Envoy rule](5570-a-record-of-each-envoy-rule.md)
- 9100: [A window for each try](9100-a-window-for-each-try.md)
- 9106: [Leases count the time of service](9106-leases-count-the-time-of-service.md)
- 9411: [Waiting reports on a disk](9411-waiting-reports-on-a-disk.md)
- 9500: [A majority waits for nobody](9500-a-majority-waits-for-nobody.md)
- 9510: [One verdict for each queue](9510-one-verdict-for-each-queue.md)
- 10100: [Jobs grow while the executor is behind](10100-jobs-grow-while-the-executor-is-behind.md)
- 10101: [The threads that run lanes](10101-the-threads-that-run-lanes.md)
- 10102: [How lanes are checked](10102-how-lanes-are-checked.md)
- 10200: [The quickest executor answers](10200-the-quickest-executor-answers.md)
- 10201: [A replica takes its edges' clumps](10201-a-replica-takes-a-clump.md)
- 10202: [What an edge costs, below the peak and beyond it](10202-what-an-edge-costs.md)
- 10300: [Cores of their own, beside other programs](10300-cores-beside-other-programs.md)
- 10301: [Extra threads that only waited](10301-extra-threads-that-only-waited.md)
- 10302: [The tail on a calm machine](10302-the-tail-on-a-calm-machine.md)
- 10350: [What happens after two minutes](10350-what-happens-after-two-minutes.md)

<!-- End of the generated part. -->
