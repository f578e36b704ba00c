# Bugs, one by one

How each bug showed, what caused it and how it was mended, as it was known at the time. The decisions are in
[the journal](../README.md), and what is open today is in [the known issues](../../docs/known-issues.md).

<!-- Generated from the entries' titles by: go test ./docs -update -->

- 135: [A garbled sector took acknowledged commands](135-a-garbled-sector-took-acknowledged-commands.md)
- 136: [Rot in the last group read as a torn write](136-rot-in-the-last-group-read-as-a-torn-write.md)
- 137: [A minority of clocks ended keys](137-a-minority-of-clocks-ended-keys.md)
- 138: [A stranded try charged again](138-a-stranded-try-charged-again.md)
- 139: [One restore on one machine erased a healthy cluster](139-one-restore-erased-a-cluster.md)
- 140: [Old machines ruined a new cluster, and a replaced process never exited](140-old-machines-ruined-a-new-cluster.md)
- 141: [An edge mixed two clusters](141-an-edge-mixed-two-clusters.md)
- 142: [Copies of a rotten value outvoted the sound replicas](142-copies-of-a-rotten-value-outvoted-the-sound-replicas.md)
- 143: [`serve` deleted an operator's files](143-serve-deleted-an-operators-files.md)
- 144: [A spender's keys crashed every replica](144-a-spenders-keys-crashed-every-replica.md)
- 145: [Two commands had one fingerprint](145-two-commands-had-one-fingerprint.md)
- 146: [A reader replaced redis.call for everybody](146-a-reader-replaced-redis-call.md)
- 147: [One transaction stopped the majority](147-one-transaction-stopped-the-majority.md)
- 148: [A merge kept a second copy of the state](148-a-merge-kept-a-second-copy-of-the-state.md)
- 149: [One byte skipped every Envoy limit](149-one-byte-skipped-every-envoy-limit.md)
- 150: [A visitor's trace broke Envoy's connection](150-a-visitors-trace-broke-envoys-connection.md)
- 151: [A web page drained a budget through the gate](151-a-web-page-drained-a-budget-through-the-gate.md)
- 152: [Scripts that had ended kept their memory](152-scripts-that-had-ended-kept-their-memory.md)
- 153: [Scripts without keys had no room for their replies](153-scripts-without-keys-had-no-room-for-replies.md)
- 154: [Unread HTTP replies passed the memory bound](154-unread-http-replies-passed-the-memory-bound.md)
- 155: [A cursor showed where the index split](155-a-cursor-showed-where-the-index-split.md)
- 156: [A loopback address was listened for on every interface](156-a-loopback-address-listened-everywhere.md)
- 157: [A reader was a writer](157-a-reader-was-a-writer.md)
- 158: [A short script took a second to compile](158-a-short-script-took-a-second-to-compile.md)
- 159: [A write passed a transaction](159-a-write-passed-a-transaction.md)
- 160: [Ordinary Lua was miscompiled](160-ordinary-lua-was-miscompiled.md)
- 161: [Scripts shared a microsecond](161-scripts-shared-a-microsecond.md)
- 162: [WATCH missed writes](162-watch-missed-writes.md)
- 163: [A transaction straddled a deadline](163-a-transaction-straddled-a-deadline.md)
- 164: [The JSON API merged names](164-the-json-api-merged-names.md)
- 165: [A raised limit locked its user out](165-a-raised-limit-locked-its-user-out.md)
- 166: [Two windows on one key](166-two-windows-on-one-key.md)
- 167: [A full store let Envoy admit exhausted users](167-a-full-store-let-envoy-admit-exhausted-users.md)
- 168: [An unlimited alternative did not count](168-an-unlimited-alternative-did-not-count.md)
- 169: [Two errors said that nothing had run](169-two-errors-said-that-nothing-had-run.md)
- 170: [A script past a limit left its transaction half done](170-a-script-past-a-limit-left-its-transaction-half-done.md)
- 171: [A script was refused for keys that were gone](171-a-script-was-refused-for-deleted-keys.md)
- 172: [Holds in other databases](172-holds-in-other-databases.md)
- 173: [Retries made gateways deep](173-retries-made-gateways-deep.md)
- 174: [A line of sockets stayed late](174-a-line-of-sockets-stayed-late.md)
- 175: [Crash loops filled the logs](175-crash-loops-filled-the-logs.md)
- 176: [A useless coordinator stayed](176-a-useless-coordinator-stayed.md)
- 177: [A candidate that could not win](177-a-candidate-that-could-not-win.md)
- 178: [Barriers starved long writes](178-barriers-starved-long-writes.md)
- 179: [A catch-up starved beside busy programs](179-a-catch-up-starved-beside-busy-programs.md)
- 180: [A replica passed bounds that its peers had forgotten](180-a-replica-passed-bounds-that-its-peers-had-forgotten.md)
- 181: [A read error at a start lasted until a restart](181-a-read-error-at-a-start-lasted-until-a-restart.md)
- 182: [A backup waited for ever on its first replica](182-a-backup-waited-for-ever-on-its-first-replica.md)
- 183: [Limiters that existed failed in a full store](183-limiters-that-existed-failed-in-a-full-store.md)
- 184: [Plain writes starved a script on a hot key](184-plain-writes-starved-a-script-on-a-hot-key.md)
- 185: [Deep pipelines were refused for room](185-deep-pipelines-were-refused-for-room.md)
- 186: [A stall of a bare majority refused patient callers](186-a-stall-of-a-bare-majority-refused-patient-callers.md)
- 187: [An activation came late](187-an-activation-came-late.md)
- 188: [Scans did not fail over](188-scans-did-not-fail-over.md)
- 189: [Large commands passed a tenant's share](189-large-commands-passed-a-tenants-share.md)
- 190: [Slow scripts filled an edge's link](190-slow-scripts-filled-an-edges-link.md)
- 191: [One user filled an edge's room for sessions](191-one-user-filled-an-edges-room-for-sessions.md)
- 192: [Long reads through an edge named no user](192-long-reads-through-an-edge-named-no-user.md)
- 193: [Large writes starve an edge on shared cores](193-large-writes-starve-an-edge-on-shared-cores.md)
- 194: [p99 passed twice its baseline](194-p99-passed-twice-its-baseline.md)
- 230: [A fork ended in a panic](230-a-fork-ended-in-a-panic.md)
- 231: [A machine resumed from a snapshot](231-a-machine-resumed-from-a-snapshot.md)
- 232: [What was still open about starts](232-what-was-still-open-about-starts.md)
- 240: [A default that was longer than the limit](240-a-default-longer-than-the-limit.md)
- 241: [Every clock jumped forward](241-every-clock-jumped-forward.md)
- 250: [Under the founding overlay, a recreated pod could not start](250-a-recreated-pod-could-not-start.md)
- 251: [A copy of the folders that ran elsewhere was believed](251-a-copy-that-ran-elsewhere.md)
- 260: [A proxy's client could speak to the gate](260-a-proxys-client-could-speak-to-the-gate.md)
- 261: [Every connection could keep a reply that nobody paid for](261-every-connection-could-keep-a-reply-that-nobody-paid-for.md)
- 262: [A crowd evicted its own logins](262-a-crowd-evicted-its-own-logins.md)
- 263: [A gRPC call was charged to another user](263-a-grpc-call-was-charged-to-another-user.md)
- 264: [A half-close could be forgotten](264-a-half-close-could-be-forgotten.md)
- 270: [A removed log file ended its replica](270-a-removed-log-file-ended-its-replica.md)
- 271: [Rot was not repaired while deltas filled their room](271-rot-was-not-repaired-while-deltas-filled-their-room.md)
- 272: [Salvage ignored the log](272-salvage-ignored-the-log.md)
- 273: [A lowered bound wedged a replica after a crash](273-a-lowered-bound-wedged-a-replica-after-a-crash.md)
- 290: [Each lost piece doubled a wait](290-each-lost-piece-doubled-a-wait.md)
- 291: [A time that one replica remembered](291-a-time-that-one-replica-remembered.md)
- 292: [Two late beacons lowered the room](292-two-late-beacons-lowered-the-room.md)
- 293: [What was left about laggards and restarts](293-what-was-left-about-laggards-and-restarts.md)
- 300: [A resumed machine outran its forgotten self](300-a-resumed-machine-outran-its-forgotten-self.md)
- 301: [An outvoted majority gave up the only copy](301-an-outvoted-majority-gave-up-the-only-copy.md)
- 302: [A later checkpoint vouched for a wrong backup](302-a-later-checkpoint-vouched-for-a-wrong-backup.md)
- 303: [A fork was fetched over](303-a-fork-was-fetched-over.md)
- 304: [A closed folder stayed locked](304-a-closed-folder-stayed-locked.md)
- 310: [An early edge was misread](310-an-early-edge-was-misread.md)
- 311: [Readers behind an edge shared an interpreter](311-readers-behind-an-edge-shared-an-interpreter.md)
- 312: [A crowd was taken for a storm](312-a-crowd-was-taken-for-a-storm.md)
- 330: [Later commands renewed a try's date](330-later-commands-renewed-a-trys-date.md)
- 331: [Slow round trips stopped every command](331-slow-round-trips-stopped-every-command.md)
- 332: [Small jumps were followed](332-small-jumps-were-followed.md)
- 333: [A start borrowed from fast clocks](333-a-start-borrowed-from-fast-clocks.md)
- 334: [init on a lost disk that the peers never met](334-init-on-a-disk-that-the-peers-never-met.md)
- 335: [A Join has a place](335-a-join-has-a-place.md)
- 340: [A pipeline's scripts still shared a microsecond](340-a-pipelines-scripts-still-shared-a-microsecond.md)
- 341: [A reader failed a bucket's watchers](341-a-reader-failed-a-buckets-watchers.md)
- 342: [Two tests that waited for room](342-two-tests-that-waited-for-room.md)
- 350: [A backup that could have been tried again was not](350-a-backup-that-could-be-tried-again-was-not.md)
- 351: [One tenant could fill a chunk for all](351-one-tenant-could-fill-a-chunk-for-all.md)
- 352: [Salvage wrote to the folder](352-salvage-wrote-to-the-folder.md)
- 360: [A full store lifted bans](360-a-full-store-lifted-bans.md)
- 361: [A stranger kept long headers unpaid](361-a-stranger-kept-long-headers-unpaid.md)
- 362: [The reserve for replies was outside the bound](362-the-reserve-for-replies-was-outside-the-bound.md)
- 363: [What is left at the front ends](363-what-is-left-at-the-front-ends.md)
- 380: [A held-up command went round for ever](380-a-held-up-command-went-round-for-ever.md)
- 381: [A command in doubt waited for its own room](381-a-command-in-doubt-waited-for-its-own-room.md)
- 382: [Many guests filled the room for sessions](382-many-guests-filled-the-room-for-sessions.md)
- 400: [A run of pauses refused every id](400-a-run-of-pauses-refused-every-id.md)
- 410: [Slow echoes let fast clocks ahead](410-slow-echoes-let-fast-clocks-ahead.md)
- 421: [A refusal hid that it had not counted](421-a-refusal-hid-that-it-had-not-counted.md)
- 422: [Tests that had been loosened come back](422-tests-that-had-been-loosened-come-back.md)
- 423: [A time was found, and lost again](423-a-time-was-found-and-lost-again.md)
- 450: [Two old disks undid a debit](450-two-old-disks-undid-a-debit.md)
- 451: [A copy was vouched for, and its original served too](451-a-copy-was-vouched-for.md)
- 452: [A history remembers its terms](452-a-history-remembers-its-terms.md)
- 453: [Founders were drawn into an older cluster](453-founders-were-drawn-into-an-older-cluster.md)
- 454: [The hypervisor knows of a snapshot](454-the-hypervisor-knows-of-a-snapshot.md)
- 455: [Rot behind an old tail file](455-rot-behind-an-old-tail-file.md)
- 456: [A lone replica closed its deleted files](456-a-lone-replica-closed-its-deleted-files.md)
- 470: [A restart accepted a jump](470-a-restart-accepted-a-jump.md)
- 471: [A lag was made up by a jump](471-a-lag-was-made-up-by-a-jump.md)
- 472: [A short pause charged twice](472-a-short-pause-charged-twice.md)
- 473: [What was stranded came from the future](473-what-was-stranded-came-from-the-future.md)
- 490: [A flipped bit was answered from](490-a-flipped-bit-was-answered-from.md)
- 491: [A collision by chance did harm](491-a-collision-by-chance-did-harm.md)
- 492: [Tenants together filled a chunk for all](492-tenants-together-filled-a-chunk-for-all.md)
- 510: [Callers that dial again](510-callers-that-dial-again.md)
- 511: [gRPC calls were served after their resets](511-grpc-calls-served-after-their-resets.md)
- 512: [Gateways that begin with a backlog](512-gateways-that-begin-with-a-backlog.md)
- 513: [A line that went round among the writers](513-a-line-that-went-round-among-the-writers.md)
- 514: [A verdict that came late, and renewed itself](514-a-verdict-that-came-late-and-renewed-itself.md)
- 530: [The credit multiplied a slow spell](530-the-credit-multiplied-a-slow-spell.md)
- 531: [A spoiled baseline passed](531-a-spoiled-baseline-passed.md)
- 532: [A coordinator that was slow for everything stayed](532-a-coordinator-that-was-slow-for-everything.md)
- 550: [A full store switched Envoy's limits off](550-a-full-store-switched-envoys-limits-off.md)
- 551: [A call that was shed let its request in](551-a-call-that-was-shed-let-its-request-in.md)
- 552: [An edge's memory had no ceiling](552-an-edges-memory-had-no-ceiling.md)
- 553: [A large command was refused room that was there](553-a-large-command-was-refused-room-that-was-there.md)
- 554: [Users unknown to the replicas got each other refused](554-users-unknown-to-the-replicas-got-each-other-refused.md)
- 555: [A command in doubt was refused the room that it would have freed](555-a-command-in-doubt-was-refused-the-room-that-it-would-have-freed.md)
- 556: [Records dodged the sweeper](556-records-dodged-the-sweeper.md)
- 557: [Old suspects at the front ends, tried](557-old-suspects-at-the-front-ends-tried.md)
- 570: [A lowered limit locked its user out](570-a-lowered-limit-locked-its-user-out.md)
- 571: [Checks that failed still changed a period](571-checks-that-failed-still-changed-a-period.md)
- 572: [A script was known only where it was loaded](572-a-script-was-known-only-where-it-was-loaded.md)
- 573: [An urgent byte renewed a try's date](573-an-urgent-byte-renewed-a-trys-date.md)
- 574: [A failed WATCH left its transaction unguarded](574-a-failed-watch-left-its-transaction-unguarded.md)
- 575: [A refused request drained a budget](575-a-refused-request-drained-a-budget.md)
- 576: [WATCH missed two writes that change nothing](576-watch-missed-two-writes-that-change-nothing.md)
- 577: [The limit on pcall did not name itself](577-the-limit-on-pcall-did-not-name-itself.md)
- 600: [Empty folders let an old disk serve](600-empty-folders-let-an-old-disk-serve.md)
- 601: [A running replica wrote into a restored folder](601-a-running-replica-wrote-into-a-restored-folder.md)
- 602: [A lone replica gave its memory up](602-a-lone-replica-gave-its-memory-up.md)
- 620: [A replica that was cut off passed a tenant's share](620-a-replica-that-was-cut-off-passed-a-share.md)
- 621: [A reader's script held up the writers](621-a-readers-script-held-up-the-writers.md)
- 622: [One user filled its edge's share under small bounds](622-one-lodger-filled-an-edges-share.md)
- 623: [A flood of handshakes delayed every login](623-a-flood-of-handshakes-delayed-every-login.md)
- 624: [A flood refused requests in shadow mode](624-a-flood-refused-requests-in-shadow-mode.md)
- 640: [An edge's users pushed out each other's scripts](640-an-edges-users-pushed-out-each-others-scripts.md)
- 641: [A flood of questions about scripts got scans refused](641-a-flood-about-scripts-got-scans-refused.md)
- 642: [Each call of a missing script took a round trip](642-each-miss-took-a-round-trip.md)
- 643: [A count did not wait for a replica](643-a-count-did-not-wait-for-a-replica.md)
- 644: [A raised rate missed whoever only looked](644-a-raised-rate-missed-whoever-only-looked.md)
- 645: [A probe counted as a refusal](645-a-probe-counted-as-a-refusal.md)
- 646: [Old suspects, one by one](646-old-suspects-one-by-one.md)
- 660: [A repair waited for room that nobody made](660-a-repair-waited-for-room-that-nobody-made.md)
- 661: [A lane passed its part by its last command](661-a-lane-passed-its-part-by-its-last-command.md)
- 662: [What a command could read depended on the values](662-what-a-command-could-read-depended-on-the-values.md)
- 663: [A peer's old batches filled a lowered log](663-a-peers-old-batches-filled-a-lowered-log.md)
- 680: [A repeat was refused as its id ended](680-a-repeat-was-refused-as-its-id-ended.md)
- 681: [A request in an HTTP pipeline was dated by the next](681-a-pipelined-request-was-dated-by-the-next.md)
- 682: [A suspended machine stamped the past](682-a-suspended-machine-stamped-the-past.md)
- 683: [Loaders of ids are refused](683-loaders-of-ids-are-refused.md)
- 684: [A container's uptime moved the time](684-a-containers-uptime-moved-the-time.md)
- 700: [An addition waited for a frozen coordinator](700-an-addition-waited-for-a-frozen-coordinator.md)
- 701: [The loosened checks from outside, reviewed](701-loosened-checks-from-outside-reviewed.md)
- 702: [What grew in the soak](702-what-grew-in-the-soak.md)
- 720: [A slight overload was taken for bunches](720-a-slight-overload-was-taken-for-bunches.md)
- 721: [A busy edge let few connections in](721-a-busy-edge-let-few-connections-in.md)
- 722: [A first connection was as old as the process](722-a-first-connection-was-as-old-as-the-process.md)
- 723: [Idle HTTP connections took a quarter of a core](723-idle-http-connections-took-a-quarter-of-a-core.md)
- 741: [Distant candidates deposed each other](741-distant-candidates-deposed-each-other.md)
- 742: [Three sites held elections after every lull](742-three-sites-held-elections-after-every-lull.md)
- 760: [A hash gave away a script's source](760-a-hash-gave-away-a-scripts-source.md)
- 761: [A short stall gave NOSCRIPT](761-a-short-stall-gave-noscript.md)
- 762: [A test looked before the server gave back](762-a-test-looked-before-the-server-gave-back.md)
- 770: [Lost disks turned up again](770-lost-disks-turned-up-again.md)
- 790: [Readers that shared a glance missed a hold's end](790-readers-that-shared-a-glance-missed-a-holds-end.md)
- 795: [A large replica filled a small one's log](795-a-large-replica-filled-a-small-ones-log.md)
- 800: [A sudden load kept being refused](800-a-sudden-load-kept-being-refused.md)
- 810: [Checks that could not fail](810-checks-that-could-not-fail.md)
- 811: [An edge cut long deadlines short](811-an-edge-cut-long-deadlines-short.md)
- 812: [The reader of the log could stop the store](812-the-reader-of-the-log-could-stop-the-store.md)
- 813: [go-redis resent what had run](813-go-redis-resent-what-had-run.md)
- 814: [Every time was one seed](814-every-time-was-one-seed.md)
- 815: [django-redis overwrote its counter](815-django-redis-overwrote-its-counter.md)
- 816: [A wide counter became a string](816-a-wide-counter-became-a-string.md)
- 817: [An example reserved too little](817-an-example-reserved-too-little.md)
- 818: [A fraction dropped a hold](818-a-fraction-dropped-a-hold.md)
- 819: [Two mistakes of an operator were accepted](819-two-mistakes-of-an-operator-were-accepted.md)
- 820: [A time that a bare majority gave was lost](820-a-time-that-a-bare-majority-gave-was-lost.md)
- 821: [A container's offset was read only once](821-a-containers-offset-was-read-only-once.md)
- 822: [A frozen machine asks for the time](822-a-frozen-machine-asks-for-the-time.md)
- 823: [A machine that stayed up was outvoted on the time](823-a-machine-that-stayed-up-was-outvoted-on-the-time.md)
- 840: [A history remembers where it saw each replica](840-a-history-remembers-where-it-saw-each-replica.md)
- 841: [A copy was vouched for beside new machines](841-a-copy-was-vouched-for-beside-new-machines.md)
- 850: [A stranded check opened a settled hold](850-a-stranded-check-opened-a-settled-hold.md)
- 851: [Long deadlines outlived other limits](851-long-deadlines-outlived-other-limits.md)
- 852: [A replica that caught up refused a loader](852-a-replica-that-caught-up-refused-a-loader.md)
- 860: [An id outlived its end](860-an-id-outlived-its-end.md)
- 861: [A command took its neighbour's date](861-a-command-took-its-neighbours-date.md)
- 862: [One replica spoke for all about a script](862-one-replica-spoke-for-all-about-a-script.md)
- 863: [A shed call was refused unread](863-a-shed-call-was-refused-unread.md)
- 864: [Three limits that stay](864-three-limits-that-stay.md)
- 880: [A sudden load was taken for an overload](880-a-sudden-load-was-taken-for-an-overload.md)
- 881: [HTTP callers were kept short of connections](881-http-callers-were-kept-short-of-connections.md)
- 900: [Lowered bounds were passed](900-lowered-bounds-were-passed.md)
- 901: [Users unknown to the replicas shared one shelf of scripts](901-unknown-users-shared-a-shelf.md)
- 902: [A repeat was refused, as if nothing had been charged](902-a-repeat-was-refused.md)
- 903: [Deleted keys kept the bounds up](903-deleted-keys-kept-the-bounds-up.md)
- 904: [A share was passed in the first moment of a fault](904-a-share-in-the-first-moment-of-a-fault.md)
- 905: [A rewind carried a window into the next](905-a-rewind-carried-a-window-into-the-next.md)
- 906: [A bound was accepted, and then refused](906-a-bound-was-accepted-and-then-refused.md)
- 907: [A crowd left no room for short replies](907-a-crowd-left-no-room-for-short-replies.md)
- 920: [Replicas a second apart could not connect](920-replicas-a-second-apart-could-not-connect.md)
- 921: [A coordinator was blamed for the distance](921-a-coordinator-was-blamed-for-the-distance.md)
- 922: [A lone replica wrote into deleted files for hours](922-a-lone-replica-wrote-into-deleted-files-for-hours.md)
- 923: [A distant script insisted too briefly](923-a-distant-script-insisted-too-briefly.md)
- 924: [A verdict on a copy stopped the next process](924-a-verdict-on-a-copy-stopped-the-next-process.md)
- 925: [The nearest replica won every race for a key](925-the-nearest-replica-won-every-race-for-a-key.md)
- 926: [A cold start needed every link](926-a-cold-start-needed-every-link.md)
- 940: [A rewound window counted again](940-a-rewound-window-counted-again.md)
- 941: [A held-up try took its neighbours along](941-a-held-up-try-took-its-neighbours-along.md)
- 942: [redis-py resent what had run](942-redis-py-resent-what-had-run.md)
- 943: [`status` did not wait for a catch-up](943-status-did-not-wait-for-a-catch-up.md)
- 944: [A write overtook a repeat](944-a-write-overtook-a-repeat.md)
- 945: [A replica that lagged saw room that was gone](945-a-replica-that-lagged-saw-room-that-was-gone.md)
- 946: [An idle connection forgot its client](946-an-idle-connection-forgot-its-client.md)
- 947: [A reserve outwaited a freeze](947-a-reserve-outwaited-a-freeze.md)
- 960: [Scans at every replica stopped the agreed clock](960-scans-at-every-replica-stopped-the-agreed-clock.md)
- 961: [A replay refused what would have fitted](961-a-replay-refused-what-would-have-fitted.md)
- 980: [Time fell behind although every clock was right](980-right-clocks-lost-time.md)
- 981: [An anchor was forgotten, and a slow clock became one](981-an-anchor-was-forgotten.md)
- 982: [Two fast clocks were taken for a lag, and a power cut was lost](982-fast-clocks-were-taken-for-a-lag.md)
- 983: [An anchor was lost with its folder](983-an-anchor-was-lost-with-its-folder.md)
- 1000: [A frozen edge charged twice](1000-a-frozen-edge-charged-twice.md)
- 1001: [A shed call waited too long](1001-a-shed-call-waited-too-long.md)
- 1002: [A thawed edge revived an id](1002-a-thawed-edge-revived-an-id.md)
- 1010: [An edge was frozen before it knew the time](1010-an-edge-was-frozen-before-it-knew-the-time.md)
- 1030: [A try went round a silent replica](1030-a-try-went-round-a-silent-replica.md)
- 1031: [An edge's time went to and fro](1031-an-edges-time-went-to-and-fro.md)
- 1040: [A reserve behind a pipeline opened a settled hold](1040-a-reserve-behind-a-pipeline.md)
- 1041: [One broken link stopped FLUSHDB and backups at a replica](1041-one-broken-link-stopped-flushdb.md)
- 1042: [A new disk put a bare majority behind](1042-a-new-disk-put-time-behind.md)
- 1044: [Machines that waited kept no time](1044-waiting-machines-kept-no-time.md)
- 1045: [The planted bugs filled the disk](1045-planted-bugs-filled-the-disk.md)
- 1046: [An acknowledgement was taken for a read](1046-an-acknowledgement-was-taken-for-a-read.md)
- 1047: [A lull looked like an outage](1047-a-lull-looked-like-an-outage.md)
- 1048: [The largest frame starved its own test](1048-the-largest-frame-starved-its-own-test.md)
- 1049: [A reserve was judged by an old clock](1049-a-reserve-was-judged-by-an-old-clock.md)
- 1050: [A reserve gets a date](1050-a-reserve-gets-a-date.md)
- 1051: [A reserve takes its date along](1051-a-reserve-takes-its-date-along.md)
- 1052: [No try is dated before the time is known](1052-no-try-is-dated-before-the-time-is-known.md)
- 1053: [A held-up script took others along](1053-a-held-up-script-took-others-along.md)
- 1070: [A new disk reads the clocks before it joins](1070-a-new-disk-reads-the-clocks-before-it-joins.md)
- 1071: [Rebooted clocks did not wait for an empty folder](1071-rebooted-clocks-did-not-wait-for-an-empty-folder.md)
- 1072: [Time is borrowed only from machines that were seen](1072-time-is-borrowed-only-from-machines-that-were-seen.md)
- 1074: [What is left of the clocks and the copies, and why](1074-what-is-left-of-the-clocks.md)
- 1075: [A write that was held up lived less](1075-a-write-that-was-held-up-lived-less.md)
- 1090: [A long request was refused unread](1090-a-long-request-was-refused-unread.md)
- 1091: [A replica that fetched a state refused its loaders](1091-a-replica-that-fetched-a-state-refused-its-loaders.md)
- 1092: [A barrier goes round a broken link](1092-a-barrier-goes-round-a-broken-link.md)
- 1093: [An edge took its own backlog for an outage](1093-an-edge-took-its-backlog-for-an-outage.md)
- 1094: [A script that ran was answered NOPERM](1094-a-script-that-ran-was-denied.md)
- 1095: [A rule that no command could run let everybody in](1095-a-rule-that-no-command-could-run.md)
- 1096: [A name in database 0 reached into another](1096-a-name-reached-into-another-database.md)
- 1097: [An attempt to keep the holds of a counter that becomes a string](1097-holds-of-a-counter-that-becomes-a-string.md)
- 1110: [Strict tests had been loosened](1110-strict-tests-had-been-loosened.md)
- 1111: [A test took a stall for a full session](1111-a-test-took-a-stall-for-a-full-session.md)
- 1112: [A very old disk held up a cold start](1112-a-very-old-disk-held-up-a-cold-start.md)
- 1113: [A stop in good order saved nothing](1113-a-stop-in-good-order-saved-nothing.md)
- 1114: [The runbook's restore started the old cluster](1114-the-runbooks-restore-started-the-old-cluster.md)
- 1130: [A catalog moved an index past the last chunk](1130-a-catalog-moved-an-index-past-the-last-chunk.md)
- 1131: [A rehearsal of power cuts did not wait for its victims](1131-a-rehearsal-did-not-wait-for-its-victims.md)
- 1150: [redis-py wrote a pipeline in pieces](1150-redis-py-wrote-a-pipeline-in-pieces.md)
- 1151: [A flood had more addresses than there were places](1151-a-flood-had-more-addresses-than-there-were-places.md)
- 1152: [A denied call began an outage](1152-a-denied-call-began-an-outage.md)
- 1153: [A second document was ignored](1153-a-second-document-was-ignored.md)
- 1154: [One broken link hid an empty folder](1154-one-broken-link-hid-an-empty-folder.md)
- 1170: [A reserve lost its date on the way to the runner](1170-a-reserve-lost-its-date-on-the-way-to-the-runner.md)
- 1171: [An outage swallowed an acknowledgement](1171-an-outage-swallowed-an-acknowledgement.md)
- 1172: [A reserve was judged by the first news of a freeze](1172-a-reserve-was-judged-by-the-first-news-of-a-freeze.md)
- 1173: [A stop of all at once saved nothing](1173-a-stop-of-all-at-once-saved-nothing.md)
- 1190: [A failover test met a stalled disk](1190-a-failover-test-met-a-stalled-disk.md)
- 1191: [An early command of a pipeline waits behind later ones](1191-an-early-command-waits-behind-later-ones.md)
- 1200: [Slow links hid an empty folder](1200-slow-links-hid-an-empty-folder.md)
- 1201: [The clocks' tests had been loosened](1201-the-clocks-tests-had-been-loosened.md)
- 1202: [A restart forgot who had been seen](1202-a-restart-forgot-who-had-been-seen.md)
- 1203: [A jump was followed during the wait](1203-a-jump-was-followed-during-the-wait.md)
- 1210: [A watch reached into another database](1210-a-watch-reached-into-another-database.md)
- 1211: [A slow edge blamed the cluster](1211-a-slow-edge-blamed-the-cluster.md)
- 1220: [A new Node took a moment without a majority for a long outage](1220-a-new-node-took-a-moment-for-a-long-outage.md)
- 1221: [Four tests asked too little, and version 2 had none](1221-four-tests-asked-too-little.md)
- 1230: [An empty folder kept its time to itself](1230-an-empty-folder-kept-its-time-to-itself.md)
- 1231: [A founder took an old cluster for new](1231-a-founder-took-an-old-cluster-for-new.md)
- 1240: [The agreed clock stood still for a stranded reserve](1240-the-agreed-clock-stood-still-for-a-stranded-reserve.md)
- 1361: [Refusals in a pipeline](1361-refusals-in-a-pipeline.md)
- 1380: [Rule files were skipped in silence](1380-rule-files-were-skipped-in-silence.md)
- 1381: [Fields of Envoy's protocol were dropped](1381-fields-of-envoys-protocol-were-dropped.md)
- 1382: [Reports of usage were lost](1382-reports-of-usage-were-lost.md)
- 1464: [A killed edge kept a new client out](1464-a-killed-edge-kept-a-new-client-out.md)
- 1470: [A replica without a history waits for an anchor](1470-a-replica-without-a-history-waits-for-an-anchor.md)
- 1471: [A restart remembers whose clocks were fast](1471-a-restart-remembers-whose-clocks-were-fast.md)
- 1530: [Late answers had no cause](1530-late-answers-had-no-cause.md)
- 1540: [Planted bugs that format 8 hid](1540-planted-bugs-that-format-8-hid.md)
- 1541: [A signal at an urgent byte](1541-a-signal-at-an-urgent-byte.md)
- 1550: [A label with the cluster's format and without its name](1550-a-format-without-a-name.md)
- 1790: [A lost close is read off its receipt](1790-a-lost-close-is-read-off-its-receipt.md)
- 1791: [Three stories that had gone blind](1791-three-stories-that-had-gone-blind.md)
- 1980: [What a change of members left behind](1980-what-a-change-of-members-left-behind.md)
- 1985: [A spender could raise its budget](1985-a-spender-could-raise-its-budget.md)
- 1986: [A cut inside the handshake](1986-a-cut-inside-the-handshake.md)
- 1987: [An export across a split](1987-an-export-across-a-split.md)
- 1995: [A close needed room for its books](1995-a-close-needs-no-room-for-books.md)
- 1996: [A day between two months](1996-a-day-between-two-months.md)
- 1997: [Split seeds with the usual room](1997-split-seeds-with-the-usual-room.md)
- 2048: [A child repeated its parent's command](2048-a-child-repeated-its-parents-command.md)
- 2111: [A new voter began with the credit of an idle one](2111-a-new-voter-began-with-no-credit.md)
- 3001: [A SET between two holds stopped every replica](3001-a-set-between-two-holds-stopped-every-replica.md)
- 3002: [A top-up made a debt of a held allowance](3002-a-top-up-made-a-debt-of-a-hold.md)
- 3003: [A SET during a hold made money](3003-a-set-during-a-hold-made-money.md)
- 3004: [A DEL freed a held allowance](3004-a-del-freed-a-held-allowance.md)
- 3005: [An allowance hid the balance](3005-an-allowance-hid-the-balance.md)
- 3006: [A close after an outage counted twice](3006-a-close-after-an-outage-counted-twice.md)
- 3007: [A close gave back other callers' use](3007-a-close-gave-back-others-use.md)
- 3008: [An invoiced row came back](3008-an-invoiced-row-came-back.md)
- 3009: [A purge of books crossed databases](3009-a-purge-of-books-crossed-databases.md)
- 3010: [WATCH missed a spend](3010-watch-missed-a-spend.md)
- 3011: [A reserve opened after its settle](3011-a-reserve-opened-after-its-settle.md)
- 3012: [A partial repeat charged its limits again](3012-a-partial-repeat-charged-again.md)
- 3013: [Windows refused what fitted](3013-windows-refused-what-fitted.md)
- 3014: [Events were missing or out of order](3014-events-were-missing-or-out-of-order.md)
- 3015: [A lock lost the length of a pause](3015-a-lock-lost-a-pause.md)
- 3016: [Scripts starved on an allowance](3016-scripts-starved-on-an-allowance.md)
- 3017: [A list of equal entries could not be trimmed](3017-a-list-of-equal-entries-could-not-be-trimmed.md)
- 3018: [New keys used up a share's margin](3018-new-keys-used-up-a-shares-margin.md)
- 3019: [Holds on deleted budgets could not be purged](3019-holds-on-deleted-budgets-could-not-be-purged.md)
- 3021: [Two purges wrote more than they claimed](3021-two-purges-wrote-more-than-they-claimed.md)
- 3031: [Format 8 still made strays](3031-format-8-still-made-strays.md)
- 3032: [Holds of format 8 lost money after the activation](3032-holds-of-format-8-after-the-activation.md)
- 3033: [Three things had relied on a held allowance's counter](3033-what-had-relied-on-the-counter.md)
- 3034: [A fold of two cuts could drop a hold](3034-a-fold-of-two-cuts-could-drop-a-hold.md)
- 3035: [A draft loaded a live value as empty](3035-a-draft-loaded-a-live-value-as-empty.md)
- 3036: [A used margin refused open calls](3036-a-used-margin-refused-open-calls.md)
- 3080: [A count of allocations grew with the host's load](3080-a-count-of-allocations-grew-with-the-hosts-load.md)
- 3081: [TLS hid a deep pipeline](3081-tls-hid-a-deep-pipeline.md)
- 3082: [A hot key's transactions got nothing through](3082-a-hot-keys-transactions-got-nothing-through.md)
- 3083: [An activation stopped the followers](3083-an-activation-stopped-the-followers.md)
- 3084: [A pause refuses a pipeline of long values](3084-a-pause-refuses-a-pipeline-of-long-values.md)
- 3101: [An edge took a parent for its child](3101-an-edge-took-a-parent-for-its-child.md)
- 3102: [A new edge took one group for the store](3102-a-new-edge-took-one-group-for-the-store.md)
- 3103: [An edge went back to a replaced child](3103-an-edge-went-back-to-a-replaced-child.md)
- 3104: [A stalled edge lost a plan in a first split](3104-a-stalled-edge-lost-a-plan-in-a-first-split.md)
- 3105: [Two changes of a plan left the groups apart](3105-two-changes-of-a-plan-left-the-groups-apart.md)
- 3106: [A restored group spent by an old plan](3106-a-restored-group-spent-by-an-old-plan.md)
- 3107: [A restored parent owned its child's keys](3107-a-restored-parent-owned-its-childs-keys.md)
- 3108: [A split stranded a hold over several slots](3108-a-split-stranded-a-hold-over-several-slots.md)
- 3109: [A paused child was taken for a lost one](3109-a-paused-child-was-taken-for-a-lost-one.md)
- 3110: [A starting edge charged another store](3110-a-starting-edge-charged-another-store.md)
- 3111: [Counts and events left out a new group](3111-counts-and-events-left-out-a-new-group.md)
- 3112: [A split renumbered the groups](3112-a-split-renumbered-the-groups.md)
- 3113: [A Go client could no longer set a plan](3113-a-go-client-could-no-longer-set-a-plan.md)
- 3114: [A hold that was open at a split stopped purges](3114-a-hold-that-was-open-at-a-split-stopped-purges.md)
- 3115: [A child on a retired voter could not be split](3115-a-child-on-a-retired-voter-could-not-be-split.md)
- 3116: [A Go client stayed with a cut-off edge](3116-a-go-client-stayed-with-a-cut-off-edge.md)
- 3117: [A Go client got UNKNOWN where OOM was due](3117-a-go-client-got-unknown-where-oom-was-due.md)
- 3118: [A cursor of groups died after 90 seconds](3118-a-cursor-of-groups-died-after-90-seconds.md)
- 3119: [The catalog took a folder past its bound](3119-the-catalog-took-a-folder-past-its-bound.md)
- 3131: [A Go client mixed a store with its restored copy](3131-a-go-client-mixed-a-store-with-its-restored-copy.md)
- 3132: [An edge of 0.1 took a group for the store](3132-an-edge-of-0-1-took-a-group-for-the-store.md)
- 3133: [A Go client took an edge for a parent's replica](3133-a-go-client-took-an-edge-for-a-parents-replica.md)
- 3134: [A script forgot an id in the wrong group](3134-a-script-forgot-an-id-in-the-wrong-group.md)
- 3135: [A repeat after a split was told that it had not run](3135-a-repeat-after-a-split-was-told-that-it-had-not-run.md)
- 3136: [An edge of 0.1 purged no joint hold](3136-an-edge-of-0-1-purged-no-joint-hold.md)
- 3137: [A slow election made a group seem down](3137-a-slow-election-made-a-group-seem-down.md)
- 3138: [A split that was killed late could not be finished](3138-a-split-that-was-killed-late-could-not-be-finished.md)
- 3139: [A parent's withdrawal spoke for its child](3139-a-parents-withdrawal-spoke-for-its-child.md)
- 3140: [An edge with prefixes refused every plan](3140-an-edge-with-prefixes-refused-every-plan.md)
- 3141: [A repair brought a deleted plan back](3141-a-repair-brought-a-deleted-plan-back.md)
- 3142: [A repair spread an older plan](3142-a-repair-spread-an-older-plan.md)
- 3143: [A full group locked a new plan](3143-a-full-group-locked-a-new-plan.md)
- 3144: [A Go client stopped after a group's restore](3144-a-go-client-stopped-after-a-groups-restore.md)
- 3145: [TH.FORGET was refused and had forgotten](3145-th-forget-was-refused-and-had-forgotten.md)
- 3146: [A child that was down hid its sibling](3146-a-child-that-was-down-hid-its-sibling.md)
- 3147: [A restored group spent by a plan of format 8](3147-a-restored-group-spent-by-a-plan-of-format-8.md)
- 3148: [A named Go client began with a copy](3148-a-named-go-client-began-with-a-copy.md)
- 3149: [A spender's edge refused equal plans](3149-a-spenders-edge-refused-equal-plans.md)
- 3150: [A split failed at its end beside an old voter](3150-a-split-failed-at-its-end-beside-an-old-voter.md)
- 3201: [A grown cluster trusted an old disk](3201-a-grown-cluster-trusted-an-old-disk.md)
- 3202: [Another group erased a damaged voter](3202-another-group-erased-a-damaged-voter.md)
- 3203: [A shrunk voter did not make its folder again](3203-a-shrunk-voter-did-not-remake-its-folder.md)
- 3204: [A shrunk voter synced only once](3204-a-shrunk-voter-synced-once.md)
- 3205: [The first voter of a grown cluster was told to run init](3205-the-first-voter-was-told-to-init.md)
- 3206: [Healing named no majority](3206-healing-named-no-majority.md)
- 3207: [Healing disowned a sound disk](3207-healing-disowned-a-sound-disk.md)
- 3208: [A change of voters stranded the edges](3208-members-set-stranded-the-edges.md)
- 3209: [A start after a change of voters could panic](3209-a-start-after-a-change-panicked.md)
- 3210: [A new disk after a shrink stopped as forked](3210-a-new-disk-after-a-shrink-stopped.md)
- 3211: [A new disk stopped after many elections](3211-a-new-disk-after-many-elections-stopped.md)
- 3212: [Millions of holds loaded too slowly to rejoin](3212-many-holds-loaded-too-slowly.md)
- 3213: [A voter with a hung disk passed for healthy](3213-a-hung-disk-passed-for-healthy.md)
- 3214: [A crash in a change of voters counted as a reboot](3214-a-crash-in-a-change-counted-as-a-reboot.md)
- 3215: [A voter's new disk passed for a follower](3215-a-new-disk-passed-for-a-follower.md)
- 3216: [An overload leaves no replica to spare](3216-an-overload-leaves-no-replica-to-spare.md)
- 3217: [Listings failed in a change of voters](3217-listings-failed-in-a-change-of-voters.md)
- 3218: [A follower gave up the only copy](3218-a-follower-gave-up-the-only-copy.md)
- 3219: [A fork of a few milliseconds](3219-a-fork-of-a-few-milliseconds.md)
- 3220: [A slow clock that rebooted made time lag](3220-a-slow-clock-made-time-lag.md)
- 3231: [A stalled change of voters made time jump](3231-a-stalled-change-made-time-jump.md)
- 3232: [A stalled change of voters made time lag](3232-a-stalled-change-made-time-lag.md)
- 3233: [A slow voter told an old time after a Stop](3233-a-slow-voter-told-an-old-time-after-a-stop.md)
- 3234: [A follower told its own clock](3234-a-follower-told-its-own-clock.md)
- 3235: [A new voter forgot who had its Stop](3235-a-new-voter-forgot-who-had-its-stop.md)
- 3236: [A follower took its flags for the voters](3236-a-follower-took-its-flags-for-the-voters.md)
- 3237: [A panic in the machine](3237-a-panic-in-the-machine.md)
- 3238: [Old voters erased a lone replica](3238-old-voters-erased-a-lone-replica.md)
- 3239: [A folder that was rebuilt twice lost its marker](3239-a-rebuilt-folder-lost-its-marker.md)
- 3240: [A follower passed for a dead voter](3240-a-follower-passed-for-a-dead-voter.md)
- 3241: [A hung disk passed for a catch-up](3241-a-hung-disk-passed-for-a-catch-up.md)
- 3242: [Old voters took a founder of a restored cluster](3242-old-voters-took-a-restored-founder.md)
- 3243: [A slow follower's time went back](3243-a-followers-time-went-back.md)
- 3301: [A refused EXEC was resent without its WATCH](3301-a-refused-exec-was-resent-without-its-watch.md)
- 3302: [A lone refusal invited a resend](3302-a-lone-refusal-invited-a-resend.md)
- 3303: [redis-py resends a pipeline in Cluster mode](3303-redis-py-resends-a-pipeline-in-cluster-mode.md)
- 3304: [A paused process missed a partition](3304-a-paused-process-missed-a-partition.md)
- 3305: [Kept reports were charged to another counter or plan](3305-kept-reports-were-charged-to-another-counter.md)
- 3306: [Two budgets in quota mode passed for one](3306-two-budgets-passed-for-one-alternative.md)
- 3307: [A starting edge charged keys without their tag, or failed calls](3307-a-starting-edge-charged-untagged-keys.md)
- 3308: [Reports were dropped at max_connections, and with their secret](3308-reports-were-dropped-at-a-limit-and-with-a-secret.md)
- 3309: [A killed edge forgot its reports of usage](3309-a-killed-edge-forgot-its-reports.md)
- 3310: [Stalled reports filled a later window](3310-stalled-reports-filled-a-later-window.md)
- 3311: [A group that was down held up the others' reports](3311-a-down-group-held-up-the-others-reports.md)
- 3312: [A change of a plan passed over its Idempotency-Key](3312-a-plan-passed-over-its-idempotency-key.md)
- 3313: [The nginx example charged twice when an edge died](3313-the-nginx-example-charged-twice.md)
- 3314: [A semicolon in a prefix listed everybody's books](3314-a-semicolon-listed-everybodys-books.md)
- 3315: [The gate overstated the wait for a token](3315-the-gate-overstated-the-wait.md)
- 3316: [A stopping edge dropped commands that it had read](3316-a-stopping-edge-dropped-commands-that-it-had-read.md)
- 3317: [Needless errors of scripts](3317-needless-errors-of-scripts.md)
- 3318: [An edge refused a reader's look](3318-an-edge-refused-a-readers-look.md)
- 3330: [A short read passed for a request that was held up](3330-a-short-read-passed-for-a-request-that-was-held-up.md)
- 3331: [A failed write left reports of usage unread](3331-a-failed-write-left-reports-unread.md)
- 3332: [A long account's refund went to a stray key](3332-a-long-accounts-refund-went-to-a-stray-key.md)
- 3333: [Four smaller finds in the front ends](3333-smaller-finds-in-the-front-ends.md)
- 3401: [One byte in a plan's name lifted every limit](3401-one-byte-lifted-every-limit.md)
- 3402: [A comment in a secret file was a password](3402-a-comment-was-a-password.md)
- 3403: [Half of a users file gave a tenant every key](3403-half-a-users-file-gave-every-key.md)
- 3404: [A script spent under any plan](3404-a-script-spent-under-any-plan.md)
- 3405: [SELECT gave sixteen allowances](3405-select-gave-sixteen-allowances.md)
- 3406: [The status named every tenant](3406-the-status-named-every-tenant.md)
- 3407: [A Go client's change of a plan was not audited](3407-a-go-clients-change-of-a-plan-was-not-audited.md)
- 3408: [A body was run as the next request](3408-a-body-was-run-as-a-request.md)
- 3409: [Ids hid from the purge](3409-ids-hid-from-the-purge.md)
- 3430: [The gate let a user test guesses with no audit line](3430-the-gate-let-a-user-test-guesses-unaudited.md)
- 3431: [A refusal showed another's balance](3431-a-refusal-showed-anothers-balance.md)
- 3501: [An import copied a third of a cluster](3501-an-import-copied-a-third-of-a-cluster.md)
- 3502: [A verified backup was called malformed](3502-a-verified-backup-was-called-malformed.md)
- 3503: [A salvage forgot the lag](3503-a-salvage-forgot-the-lag.md)
- 3504: [A salvage dropped a sound log](3504-a-salvage-dropped-a-sound-log.md)
- 3505: [The restore steps overwrote the files that they kept](3505-the-restore-steps-overwrote-the-files-that-they-kept.md)
- 3506: [A failed backup of groups spoilt the earlier one](3506-a-failed-backup-of-groups-spoilt-the-earlier-one.md)
- 3507: [Backups in S3 replaced and removed each other](3507-backups-in-s3-replaced-and-removed-each-other.md)
- 3508: [A full store of the first release did not open](3508-a-full-store-of-the-first-release-did-not-open.md)
- 3509: [An upgrade made trimming a log fail](3509-an-upgrade-made-trimming-a-log-fail.md)
- 3510: [Times that a restore left behind](3510-times-that-a-restore-left-behind.md)
- 3511: [A restore chose another group](3511-a-restore-chose-another-group.md)
- 3512: [An export overstated a sliding window](3512-an-export-overstated-a-sliding-window.md)
- 3513: [An import lengthened lives and doubled lists](3513-an-import-lengthened-lives-and-doubled-lists.md)
- 3530: [The package did not upgrade a machine](3530-the-package-did-not-upgrade-a-machine.md)
- 3531: [A promotion erased a newer copy](3531-a-promotion-erased-a-newer-copy.md)
- 3532: [A power cut lost the kept files](3532-a-power-cut-lost-the-kept-files.md)
- 3533: [A change of voters ended a fence](3533-a-change-of-voters-ended-a-fence.md)
- 3534: [A promotion finished an upgrade](3534-a-promotion-finished-an-upgrade.md)
- 3535: [A salvage forgot a split](3535-a-salvage-forgot-a-split.md)
- 3536: [An interrupted init left a folder in use](3536-an-interrupted-init-left-a-folder-in-use.md)
- 3537: [A backup did not follow one address](3537-a-backup-did-not-follow-one-address.md)
- 3538: [A full share refused a close](3538-a-full-share-refused-a-close.md)
- 3600: [A SET of format 8 is logged in a commit](3600-a-set-of-format-8-is-logged-in-a-commit.md)
- 3601: [A close pays with what it frees](3601-a-close-pays-with-what-it-frees.md)
- 3602: [A replica reads before it says OOM](3602-a-replica-reads-before-it-says-oom.md)
- 3603: [An old edge purged every database's books](3603-an-old-edge-purged-every-databases-books.md)
- 3604: [A lapsed hold lasts as long as its limits](3604-a-lapsed-hold-lasts-as-long-as-its-limits.md)
- 3605: [A sliding window's draw has room for every raise](3605-a-sliding-window-has-room-for-every-raise.md)
- 3606: [A pipeline's settles closed no name, or lost their place](3606-a-pipelines-settles-closed-no-name.md)
- 3607: [A script may use a key whose life it has begun](3607-a-script-may-use-a-key-whose-life-it-began.md)
- 3608: [Events of one moment keep their order](3608-events-of-one-moment-keep-their-order.md)
- 3609: [A held allowance keeps its key's kind and name](3609-a-held-allowance-keeps-its-name.md)
- 3610: [The checks change balances under open calls](3610-the-checks-change-balances-under-open-calls.md)
- 3611: [Sparse endings were not counted](3611-sparse-endings-were-not-counted.md)
- 3612: [Three moves to shorter periods](3612-three-moves-to-shorter-periods.md)
- 3613: [A lowered share refuses spends](3613-a-lowered-share-refuses-spends.md)
- 3614: [Exhausted ignored an overdraft](3614-exhausted-ignored-an-overdraft.md)
- 3615: [Four bugs of scripts and holds that stay open](3615-four-bugs-of-scripts-and-holds-that-stay-open.md)
- 3616: [What the mends of SETs and of room left](3616-what-the-mends-of-sets-and-room-left.md)
- 3700: [A group's restore asks the others](3700-a-groups-restore-asks-the-others.md)
- 3701: [`split` twice took silence for consent](3701-split-took-silence-for-consent.md)
- 3702: [A parent refilled its damaged child](3702-a-parent-refilled-its-damaged-child.md)
- 3703: [Old disks do not make `split` found a child again](3703-old-disks-do-not-make-split-found-a-child-again.md)
- 3704: [A hello named other tenants](3704-a-hello-named-other-tenants.md)
- 3705: [A read of one busy key got `CROSSSLOT`](3705-a-glance-crossed-slots.md)
- 3706: [What one side of a split kept of the other's](3706-what-a-parent-kept-of-its-childs.md)
- 3707: [A repair of plans stopped at the first group that was down](3707-a-repair-stopped-at-the-first-group.md)
- 3708: [A restored parent took its child for lost](3708-a-restored-parent-took-its-child-for-lost.md)
- 3709: [A scan ended at an edge that had missed a split](3709-a-scan-ended-at-an-edge-that-had-missed-a-split.md)
- 3710: [The standing checks of groups](3710-standing-checks-of-groups.md)
- 3711: [Changes of plans in format 8](3711-changes-of-plans-in-format-8.md)
- 3712: [`split` did not see scripts that call `TH.FORGET`](3712-split-did-not-see-scripts-that-forget.md)
- 3713: [What stays open with groups](3713-what-stays-open-with-groups.md)
- 3714: [In format 8, a split that was killed late could not be finished](3714-a-late-kill-of-split-in-format-8.md)
- 3715: [Two bugs of the mends of groups](3715-two-bugs-of-the-mends-of-groups.md)
- 3716: [Two leads of the operator's tools](3716-two-leads-of-the-operators-tools.md)
- 3800: [init beside voters that are down](3800-init-beside-voters-that-are-down.md)
- 3801: [A follower that cannot compare stops](3801-a-follower-that-cannot-compare-stops.md)
- 3802: [A second invitation spoiled a candidate's marker](3802-a-second-invitation-spoiled-a-marker.md)
- 3803: [Slightly fast clocks were not overruled](3803-slightly-fast-clocks-were-not-overruled.md)
- 3804: [TIME before the cluster's time was known](3804-time-before-the-clusters-time-was-known.md)
- 3805: [Founders of two releases](3805-founders-of-two-releases.md)
- 3806: [An activation overlooked followers](3806-an-activation-overlooked-followers.md)
- 3807: [A panic in a load](3807-a-panic-in-a-load.md)
- 3808: [A second load applies only the changes](3808-a-second-load-applies-only-the-changes.md)
- 3809: [members set overlooked Go clients](3809-members-set-overlooked-go-clients.md)
- 3810: [A replica was ready just after a partition](3810-a-replica-was-ready-just-after-a-partition.md)
- 3811: [The simulator's excuses, and disks across splits](3811-the-simulators-excuses.md)
- 3812: [A third replica stands in for a broken link](3812-a-third-replica-stands-in-for-a-broken-link.md)
- 3813: [status from afar](3813-status-from-afar.md)
- 3814: [Damage just before a kill](3814-damage-just-before-a-kill.md)
- 3815: [An update miscounted joint holds](3815-an-update-miscounted-joint-holds.md)
- 3816: [A timeout forgot a thin link](3816-a-timeout-forgot-a-thin-link.md)
- 3900: [Reports that an edge leaves have one keeper at a time](3900-left-reports-have-one-keeper.md)
- 3901: [A pause hid reports from the edge](3901-a-pause-hid-reports-from-the-edge.md)
- 3902: [Whole users files stopped an upgrade](3902-whole-users-files-stopped-an-upgrade.md)
- 3903: [An edge of 0.2 passed on every plan](3903-an-old-edge-passed-on-every-plan.md)
- 3904: [A stalled writer made a password of a secret's start](3904-a-stalled-writer-made-a-short-secret.md)
- 3905: [One table of rights, and the denials that left no line](3905-one-table-of-rights.md)
- 3906: [Lettuce and Redisson resend, and Lettuce drops its WATCH](3906-lettuce-and-redisson-resend.md)
- 3907: [Three needless waits and refusals](3907-three-needless-waits-and-refusals.md)
- 3908: [Reports of usage through a round of faults](3908-reports-through-a-round-of-faults.md)
- 3909: [A prefix inside a domain refused a tenant for good](3909-a-prefix-inside-a-domain.md)
- 3910: [Two things that no front end can mend](3910-what-no-front-end-can-tell.md)
- 3911: [A flush kept the only turn](3911-a-flush-kept-the-only-turn.md)
- 3912: [A queued script kept a revoked plan](3912-a-queued-script-kept-a-revoked-plan.md)
- 3913: [Four faults in the mends of the front ends](3913-four-faults-in-the-mends-of-the-fronts.md)
- 3914: [An old edge passed for a new replica](3914-an-old-edge-passed-for-a-new-replica.md)
- 3915: [A count of lost reports ended with its edge](3915-a-count-ended-with-its-edge.md)
- 4000: [A lone replica's salvage lacked its last answers](4000-a-lone-replicas-salvage-lacked-its-last-answers.md)
- 4001: [Restored voters did not fence](4001-restored-voters-did-not-fence.md)
- 4002: [A promotion reads the log in place](4002-a-promotion-reads-the-log-in-place.md)
- 4003: [Books dropped the periods that were about to return](4003-books-dropped-the-periods-that-were-about-to-return.md)
- 4004: [A rewind left plans' versions in the future](4004-a-rewind-left-plans-versions-in-the-future.md)
- 4005: [A salvage passed for the newest backup](4005-a-salvage-passed-for-the-newest-backup.md)
- 4006: [A schedule kept its first secret](4006-a-schedule-kept-its-first-secret.md)
- 4007: [A restored copy spoke for another cluster](4007-a-restored-copy-spoke-for-another-cluster.md)
- 4008: [One unreadable backup blocked all](4008-one-unreadable-backup-blocked-all.md)
- 4009: [Imports that could not finish](4009-imports-that-could-not-finish.md)
- 4010: [The runbook forgot the scheduled backups](4010-the-runbook-forgot-the-scheduled-backups.md)
- 4011: [A full store refused to move a member](4011-a-full-store-refused-to-move-a-member.md)
- 4012: [A file that was cut short cost the whole log](4012-a-file-that-was-cut-short-cost-the-whole-log.md)
- 4013: [One fast clock made every start save a backup](4013-one-fast-clock-made-every-start-save-a-backup.md)
- 4014: [A killed backup hid a later one](4014-a-killed-backup-hid-a-later-one.md)
- 4015: [An old follower kept a fence from spreading](4015-an-old-follower-kept-a-fence-from-spreading.md)
- 4021: [Leads on backups that were tried](4021-leads-on-backups-that-were-tried.md)
- 4022: [Two limits of room that stay](4022-two-limits-of-room-that-stay.md)
- 4100: [An expected failure names its symptom](4100-an-expected-failure-names-its-symptom.md)
- 4101: [A proposer withholds its own vote](4101-a-proposer-withholds-its-own-vote.md)
- 4102: [One late piece stalled a catch-up](4102-one-late-piece-stalled-a-catch-up.md)
- 4103: [A last write that rots](4103-a-last-write-that-rots.md)
- 4104: [A frame over the limit](4104-a-frame-over-the-limit.md)
- 4105: [Pages that disagreed](4105-pages-that-disagreed.md)
- 4106: [Three more lobbies](4106-three-more-lobbies.md)
- 4107: [What grew in the soak](4107-what-grew-in-the-soak.md)
- 4109: [Seeds of splits that fail](4109-seeds-of-splits-that-fail.md)
- 4200: [A large transaction gets its step from a WATCH](4200-a-large-transaction-gets-its-step-from-a-watch.md)
- 4201: [Books keep more moves to shorter periods](4201-books-keep-more-moves-to-shorter-periods.md)
- 4202: [A debt falls on the key whose overdraft was used](4202-a-debt-falls-on-the-key-whose-overdraft-was-used.md)
- 4203: [A script runs again before it gets OOM](4203-a-script-runs-again-before-it-gets-oom.md)
- 4204: [A distant replica runs scripts that use the time](4204-a-distant-replica-runs-scripts-that-use-the-time.md)
- 4205: [Wrong answers of the store that stay](4205-wrong-answers-of-the-store-that-stay.md)
- 4300: [A follower waited for paced merges](4300-a-follower-waited-for-paced-merges.md)
- 4301: [Lost children were forgotten](4301-lost-children-were-forgotten.md)
- 4302: [A child moved or split before its release](4302-a-child-moved-before-its-release.md)
- 4303: [A script spent by an old plan](4303-a-script-spent-by-an-old-plan.md)
- 4304: [A rewind let an older plan win](4304-a-rewind-let-an-older-plan-win.md)
- 4305: [Ids went by other groups' time](4305-ids-went-by-other-groups-time.md)
- 4306: [A restore dropped the newer plan](4306-a-restore-dropped-the-newer-plan.md)
- 4307: [Many prefixes showed all tenants](4307-many-prefixes-showed-all-tenants.md)
- 4308: [Three limits of groups that no program escapes](4308-three-limits-of-groups.md)
- 4309: [Seeds of plans that still fail](4309-seeds-of-plans-that-still-fail.md)
- 4400: [An old disk stopped after it had compared its history](4400-an-old-disk-stopped-after-it-had-compared.md)
- 4401: [A first voter's new disk gave up waiting](4401-a-first-voter-gave-up-waiting.md)
- 4402: [A fence missed the old cluster's later voters](4402-a-fence-missed-later-voters.md)
- 4403: [Checks that are strict again](4403-checks-that-are-strict-again.md)
- 4404: [An edge dropped a restored cluster's voters](4404-an-edge-dropped-a-restored-clusters-voters.md)
- 4405: [A retired voter's return stopped an edge](4405-a-retired-voters-return-stopped-an-edge.md)
- 4406: [members set took silence for consent](4406-members-set-took-silence-for-consent.md)
- 4407: [A fork of a few milliseconds, again](4407-a-fork-of-a-few-milliseconds-again.md)
- 4409: [Three waits that stay](4409-three-waits-that-stay.md)
- 4410: [A broken link stopped a healing](4410-a-broken-link-stopped-a-healing.md)
- 4411: [Seeds that still fail](4411-seeds-of-members-that-still-fail.md)
- 4450: [A fetched state was never installed](4450-a-fetched-state-was-never-installed.md)
- 4451: [A killed voter that misses a healing doubts its disk](4451-a-killed-voter-that-misses-a-healing.md)
- 4500: [A full store and an outage lost a report](4500-a-full-store-and-an-outage-lost-a-report.md)
- 4501: [Denials behind an old edge left no line](4501-denials-behind-an-old-edge.md)
- 4502: [A flood refused every request with many descriptors](4502-a-flood-refused-many-descriptors.md)
- 4503: [A pause refused a pipeline of long values](4503-a-pause-refused-long-values.md)
- 4504: [The proofs of the front ends, checked](4504-the-proofs-of-the-front-ends-checked.md)
- 4505: [A stalled writer of another user's secret file](4505-a-stalled-writer-of-anothers-file.md)
- 4506: [A stranger behind an old edge had every plan](4506-a-stranger-behind-an-old-edge.md)
- 4507: [Reports of usage at a kill and at a stop](4507-reports-at-a-kill-and-at-a-stop.md)
- 4508: [A returning replica looked like a freeze](4508-a-returning-replica-looked-like-a-freeze.md)
- 4509: [Why clients in Sentinel mode stay with a dead edge](4509-why-clients-stay-with-a-dead-edge.md)
- 4510: [A look never saw usage that was stuck](4510-a-look-never-saw-usage-that-was-stuck.md)
- 4511: [ioredis loses its WATCH](4511-ioredis-loses-its-watch.md)
- 4512: [An earlier verdict of overload](4512-an-earlier-verdict-of-overload.md)
- 4550: [A reader of a secret file passed for its writer](4550-a-reader-passed-for-a-writer.md)
- 4601: [Spares never healed founders that had other addresses for each other](4601-spares-never-healed-founders-with-other-addresses.md)
- 4602: [A volume of the fault suite stayed shut down](4602-a-volume-that-stayed-shut-down.md)
- 4603: [What the checkers still excused](4603-what-the-checkers-still-excused.md)
- 4700: [The judge gave up on a stalled host](4700-the-judge-gave-up-on-a-stalled-host.md)
- 4701: [A pause that paused nothing](4701-a-pause-that-paused-nothing.md)
- 4702: [A copy without a name spoke for another cluster](4702-a-copy-without-a-name-spoke-for-another-cluster.md)
- 4703: [`activate` waited for ever](4703-activate-waited-for-ever.md)
- 4704: [A salvage of a half-promoted folder](4704-a-salvage-of-a-half-promoted-folder.md)
- 4705: [A stalled download held a restore](4705-a-stalled-download-held-a-restore.md)
- 4706: [The times of two clusters were compared](4706-the-times-of-two-clusters-were-compared.md)
- 4707: [Two edges made a leap](4707-two-edges-made-a-leap.md)
- 4708: [Old edges could not read a split](4708-old-edges-could-not-read-a-split.md)
- 4709: [A healer could not reach itself](4709-a-healer-could-not-reach-itself.md)
- 4710: [The fuzzers, and cleanup on `metered`](4710-the-fuzzers-and-cleanup-on-metered.md)
- 4711: [Plans were repaired for nothing](4711-plans-were-repaired-for-nothing.md)
- 4712: [A reserve behind its own settle](4712-a-reserve-behind-its-own-settle.md)
- 4713: [A test that hung as it failed](4713-a-test-that-hung-as-it-failed.md)
- 4800: [The lives that a script sets are moved by its delay](4800-a-scripts-lives-are-moved.md)
- 4801: [The settles of a long transaction close their names](4801-a-long-transactions-settles-close-their-names.md)
- 4802: [Sliding windows share what is left of a hold's record](4802-sliding-windows-share-a-holds-record.md)
- 4803: [The way back from an activation named the wrong release's `restore`](4803-the-way-back-named-the-wrong-tool.md)
- 4805: [A reserve was granted, and took nothing](4805-a-reserve-was-granted-and-took-nothing.md)
- 4806: [A large transaction with few settles got ERR in a full share](4806-a-large-transaction-of-settles-got-err.md)
- 4807: [A receipt lost the length of a pause](4807-a-receipt-lost-a-pause.md)
- 4850: [A look rehearses its report](4850-a-look-rehearses-its-report.md)
- 4851: [An id for each report that is left, undone](4851-a-left-report-has-an-id.md)
- 4852: [A secret file's times tell a write](4852-a-files-times-tell-a-write.md)
- 4853: [A report in doubt waits for room for sessions](4853-a-report-in-doubt-waits-for-a-session.md)
- 4854: [A refused read hid a write in doubt](4854-a-refused-read-hid-a-write-in-doubt.md)
- 4855: [A script's load was refused in an outage](4855-a-load-was-refused-in-an-outage.md)
- 4856: [Very long commands kept a storm going](4856-very-long-commands-kept-a-storm-going.md)
- 4857: [A burst in a full share refused paid accounts](4857-a-burst-in-a-full-share-refused-accounts.md)
- 4858: [Storms of every kind last near the capacity](4858-storms-of-every-kind-last-near-capacity.md)
- 4900: [An edge went back to a retired voter's word](4900-an-edge-went-back-to-a-retired-voters-word.md)
- 4901: [Followers that lose messages](4901-followers-that-lose-messages.md)
- 4902: [A restored child was taken for lost](4902-a-restored-child-was-taken-for-lost.md)
- 4903: [Founders without hosts were not healed](4903-founders-without-hosts-were-not-healed.md)
- 4904: [One damaged record stopped a promotion](4904-one-damaged-record-stopped-a-promotion.md)
- 4905: [Tests for what had none](4905-tests-for-what-had-none.md)
- 4906: [An undone promotion stopped later voters](4906-an-undone-promotion-stopped-later-voters.md)
- 4907: [The voters moved away from a trial](4907-the-voters-moved-away-from-a-trial.md)
- 4908: [A full group stopped the others' scripts](4908-a-full-group-stopped-the-others-scripts.md)
- 4909: [A new disk stopped among former peers](4909-a-new-disk-stopped-among-former-peers.md)
- 4951: [Spare blocks grew with every cut](4951-spare-blocks-grew-with-every-cut.md)
- 4970: [A loader that began in a stall crawled](4970-a-loader-that-began-in-a-stall.md)
- 4971: [After a split, a backup's files had other groups' numbers](4971-a-backups-files-after-a-split.md)
- 4972: [Backups into one folder mixed their files](4972-backups-into-one-folder.md)
- 4973: [A certificate that had ended replaced a valid one](4973-an-ended-certificate-replaced-a-valid-one.md)
- 4974: [redis-py repeats a watched transaction](4974-redis-py-repeats-a-watched-transaction.md)
- 4975: [After a split, a key's events came out of order](4975-events-out-of-order-after-a-split.md)
- 4976: [A new plan beside a full group stopped scripts in every group](4976-a-new-plan-beside-a-full-group.md)
- 4977: [Holds that were open at a split keep their room](4977-holds-that-were-open-at-a-split-keep-their-room.md)
- 4978: [Jedis in Cluster mode needs a balancer too](4978-jedis-in-cluster-mode-needs-a-balancer.md)
- 4979: [A salvage after `promote` spoilt the file](4979-a-salvage-after-promote.md)
- 5001: [What two orders of one history found](5001-what-two-orders-of-one-history-found.md)
- 5101: [A debt ended with the credit that carried it](5101-a-debt-ended-with-its-credit.md)
- 5102: [A rewind went past the books in silence](5102-a-rewind-past-the-books.md)
- 5103: [A smaller allowance skipped its alerts](5103-a-smaller-allowance-skipped-its-alerts.md)
- 5104: [One key's books could not be read or purged alone](5104-one-keys-books.md)
- 5152: [A reader of events was told that it had all](5152-a-reader-of-events-was-told-that-it-had-all.md)
- 5153: [Four limits in the wrong place](5153-four-limits-in-the-wrong-place.md)
- 5203: [Refunds, waits and refusals through Envoy and the gate](5203-refunds-waits-and-refusals-through-envoy.md)
- 5204: [Reports have sessions of their own](5204-reports-have-sessions-of-their-own.md)
- 5250: [Another cluster's backups, secret files, and slips in files](5250-backups-secrets-and-slips.md)
- 5500: [A debt could still end with its key](5500-a-debt-could-still-expire.md)
- 6900: [A pipeline of strings went one at a time](6900-a-pipeline-of-strings-went-one-at-a-time.md)
- 6901: [A `TH.FORGET` passed its try in a split](6901-a-forget-passed-its-try-in-a-split.md)
- 6902: [A user was taken for the next on its connection](6902-a-user-was-taken-for-the-next-on-its-connection.md)
- 6930: [Two flipped bits cancelled in the new checks](6930-two-flips-cancelled.md)
- 6960: [Distant replicas were waited for](6960-distant-replicas-were-waited-for.md)
- 6961: [An understudy that was gaining was waited for](6961-an-understudy-that-was-gaining-was-waited-for.md)
- 6962: [A distant cluster got no credit](6962-a-distant-cluster-got-no-credit.md)
- 7001: [A simulated run in which followers never became ready](7001-followers-behind-overloaded-voters.md)
- 7600: [A hundred refusals in a second](7600-a-hundred-refusals-in-a-second.md)
- 7602: [A checkpoint that was asked for crawled](7602-a-checkpoint-crawled.md)
- 7900: [Accounts missed five rules that keys have](7900-accounts-missed-five-rules-that-keys-have.md)
- 7940: [A replica forgot its own backlog](7940-a-replica-forgot-its-own-backlog.md)
- 7941: [A replica 30 ms away held up all](7941-a-replica-30-ms-away-held-up-all.md)
- 8300: [A few old commands passed for a storm](8300-a-few-old-commands-passed-for-a-storm.md)
- 8501: [A checkpoint that was asked for crawled again](8501-an-awaited-checkpoint-crawled-again.md)
- 8850: [`members` showed addresses that `members set` refused](8850-members-showed-addresses-that-it-refused.md)
- 9001: [A held-up TH.HOLD was granted, and held nothing](9001-a-held-up-hold-held-nothing.md)
- 9002: [The close of an open hold got OOM, and the call was free](9002-a-close-got-oom.md)
- 9003: [Naming plans in turn gave an allowance again](9003-plans-in-turn-gave-allowances-again.md)
- 9004: [A slightly longer period cost an allowance](9004-a-slightly-longer-period-cost-an-allowance.md)
- 9005: [Short periods pushed usage out of the books](9005-short-periods-pushed-usage-out-of-the-books.md)
- 9006: [A debt of 1 made a promotion last](9006-a-debt-made-a-promotion-last.md)
- 9007: [The mark of a debt outlived the debt](9007-the-mark-of-a-debt-outlived-it.md)
- 9008: [A debt that 0.3 made ended with its key](9008-a-debt-of-0-3-ended-with-its-key.md)
- 9009: [A reader's scripts on held allowances stalled a replica](9009-scripts-on-held-allowances-stalled-a-replica.md)
- 9010: [A reserve that was held for 12 seconds opened a settled hold](9010-a-late-reserve-opened-a-settled-hold.md)
- 9011: [TH.INSPECT showed a hold after its lapse](9011-inspect-showed-a-lapsed-hold.md)
- 9012: [A script passed its limit on holds if its key was busy](9012-a-script-passed-its-limit-on-holds.md)
- 9013: [A second exhaustion by TH.ADD raised no event](9013-a-second-exhaustion-by-an-add-raised-no-event.md)
- 9014: [A raise that could never fit was told to wait](9014-a-raise-that-could-never-fit-was-told-to-wait.md)
- 9015: [GETEX of a long string failed only through an edge](9015-getex-of-a-long-string-failed-through-an-edge.md)
- 9030: [Limits that needed no room used up a close's room](9030-limits-used-up-a-closes-room.md)
- 9031: [A hold's padding left out the books](9031-a-holds-padding-left-out-the-books.md)
- 9032: [A charge by INCREX made an overdrawn promotion last](9032-a-charge-by-increx-made-a-promotion-last.md)
- 9033: [Weeks from a Monday were refused](9033-weeks-from-a-monday-were-refused.md)
- 9101: [A full total made every call free](9101-a-full-total-made-every-call-free.md)
- 9102: [Calls lapsed before their lease](9102-calls-lapsed-before-their-lease.md)
- 9103: [The same billing day gave a second allowance](9103-the-same-billing-day-gave-a-second-allowance.md)
- 9104: [A customer was deleted with usage in no statement](9104-a-customer-was-deleted-with-usage-in-no-statement.md)
- 9105: [A date in seconds was taken for 1970](9105-a-date-in-seconds-was-taken-for-1970.md)
- 9107: [An outage granted spent money again](9107-an-outage-granted-spent-money-again.md)
- 9108: [Clocks that came back ahead charged a repeat twice](9108-clocks-that-came-back-ahead-charged-a-repeat-twice.md)
- 9109: [A purge under traffic kept the money](9109-a-purge-under-traffic-kept-the-money.md)
- 9110: [A tenant below a customer had no limit on its room](9110-a-tenant-below-a-customer-had-no-limit.md)
- 9111: [A full share could not suspend a key, or refuse it](9111-a-full-share-could-not-suspend-a-key.md)
- 9112: [A lowered lease waits for the old calls](9112-a-lowered-lease-waits-for-the-old-calls.md)
- 9200: [The middlewares' examples held no money](9200-the-middlewares-examples-held-no-money.md)
- 9201: [A package's earlier try ran after its retry](9201-a-packages-earlier-try-ran-after-its-retry.md)
- 9202: [Admitted charges were given up in a short outage](9202-admitted-charges-were-given-up-in-a-short-outage.md)
- 9203: [Holds lapsed under running calls](9203-holds-lapsed-under-running-calls.md)
- 9204: [One waiting end held up those behind it](9204-one-waiting-end-held-up-those-behind-it.md)
- 9205: [Usage was dropped as a process ended](9205-usage-was-dropped-as-a-process-ended.md)
- 9206: [A forked child ended its parent's call](9206-a-forked-child-ended-its-parents-call.md)
- 9207: [In Node, one long name failed other customers' calls](9207-in-node-one-long-name-failed-other-customers-calls.md)
- 9208: [In Python, lone surrogates named another customer](9208-in-python-lone-surrogates-named-another-customer.md)
- 9209: [A redirect, or a stream that failed at once, cost a whole estimate](9209-a-redirect-or-a-stream-that-failed-at-once-cost-a-whole-estimate.md)
- 9210: [What a handler reported after a hang-up was ignored](9210-what-a-handler-reported-after-a-hang-up-was-ignored.md)
- 9211: [On a server that shares ASGI's state, a customer paid for another](9211-on-a-server-that-shares-asgis-state-a-customer-paid-for-another.md)
- 9212: [On a second or a busy event loop, a charge was paid and raised](9212-on-a-second-or-a-busy-event-loop-a-charge-was-paid-and-raised.md)
- 9213: [A gateway that could not reach the store admitted everybody in silence](9213-a-gateway-that-could-not-reach-the-store-admitted-everybody-in-silence.md)
- 9214: [A dropped stream was renewed without end](9214-a-dropped-stream-was-renewed-without-end.md)
- 9215: [Node never exited after close, and a dropped Python client kept its socket](9215-node-never-exited-after-close-and-a-dropped-python-client-kept-its-socket.md)
- 9216: [A renewal after an outage counted a second request](9216-a-renewal-after-an-outage-counted-a-second-request.md)
- 9217: [A customer's request was refused by the one before](9217-a-customers-request-was-refused-by-the-one-before.md)
- 9218: [A secret with a slash broke the packages' URL](9218-a-secret-with-a-slash-broke-the-packages-url.md)
- 9219: [With redis-py 8.0 or 8.1, the async client froze over TLS](9219-with-redis-py-8-0-or-8-1-the-async-client-froze-over-tls.md)
- 9220: [A command outlasted its timeout, and a WebSocket got 403 for an outage](9220-a-command-outlasted-its-timeout-and-a-websocket-got-403-for-an-outage.md)
- 9221: [The Node package could not be built on Node 20.5](9221-the-node-package-could-not-be-built-on-node-20-5.md)
- 9230: [Under gevent, the first call froze the worker](9230-under-gevent-the-first-call-froze-the-worker.md)
- 9231: [A deploy charged each waiting request its estimate](9231-a-deploy-charged-each-waiting-request-its-estimate.md)
- 9232: [Importing the Python package kept SIGTERM from ending a process](9232-importing-the-python-package-kept-sigterm-from-ending-a-process.md)
- 9233: [uvicorn's workers dropped usage at SIGTERM](9233-uvicorns-workers-dropped-usage-at-sigterm.md)
- 9234: [A lower report just after the response was overcharged](9234-a-lower-report-just-after-the-response-was-overcharged.md)
- 9235: [In Node, a try spent its time in the queue](9235-in-node-a-try-spent-its-time-in-the-queue.md)
- 9300: [Replies were overwritten before they were delivered](9300-replies-were-overwritten-before-delivery.md)
- 9301: [One full or slow group stopped every account](9301-one-group-stopped-every-account.md)
- 9302: [A crossing command let a write overtake](9302-a-crossing-command-let-a-write-overtake.md)
- 9303: [A field that came twice in a body charged another amount](9303-a-field-came-twice-in-a-body.md)
- 9304: [The gate refused a long name of an account](9304-the-gate-refused-a-long-name.md)
- 9305: [Some ways into the store skipped the deadline](9305-some-ways-in-skipped-the-deadline.md)
- 9306: [A denial was audited under the next user](9306-a-denial-was-audited-under-the-next-user.md)
- 9307: [One look at an account slowed every charge](9307-a-look-slowed-every-charge.md)
- 9308: [A slow group was taken for down again and again](9308-a-slow-group-was-taken-for-down-again-and-again.md)
- 9309: [A group that was down, and spelt otherwise, hid its sibling](9309-a-group-spelt-otherwise-hid-its-sibling.md)
- 9310: [A full tenant held up its connection](9310-a-full-tenant-held-up-its-connection.md)
- 9311: [With groups, an overloaded edge kept commands for 20 s](9311-an-overloaded-edge-kept-commands.md)
- 9312: [A Go client could not name a store at its edges](9312-a-go-client-could-not-name-a-store-at-its-edges.md)
- 9313: [The Go client's errors had wrong kinds](9313-the-go-clients-errors-had-wrong-kinds.md)
- 9314: [A Go client with a new user was denied half of its calls](9314-a-go-client-with-a-new-user-was-denied.md)
- 9315: [One address of a group was not enough to start on](9315-one-address-of-a-group-was-not-enough.md)
- 9330: [Pipelined HTTP was refused in an idle store](9330-pipelined-http-was-refused-in-an-idle-store.md)
- 9331: [A group that was founded anew was trusted for having one plan](9331-a-new-group-was-trusted-for-having-one-plan.md)
- 9332: [A restored group used old plans while the other was silent](9332-a-restored-group-used-old-plans-beside-a-silent-one.md)
- 9333: [Commands that waited for a lost group ran by its successor's old plans](9333-queued-commands-ran-by-a-successors-old-plans.md)
- 9334: [A purge was made late by its own fence](9334-a-purge-was-made-late-by-its-own-fence.md)
- 9400: [A caller who hung up behind Envoy stranded a hold](9400-a-hang-up-behind-envoy-stranded-a-hold.md)
- 9401: [A killed edge made Envoy's calls on accounts free](9401-a-killed-edge-made-envoys-calls-free.md)
- 9402: [In Envoy's example, slow uploads outlasted their holds](9402-slow-uploads-outlasted-their-holds.md)
- 9403: [Envoy's example charged the estimate for a redirect](9403-envoys-example-charged-for-a-redirect.md)
- 9404: [One tenant's ends, or one group's, filled the queue of all](9404-one-tenants-ends-filled-the-queue-of-all.md)
- 9405: [An end whose price had been removed was dropped, uncounted](9405-an-end-without-a-price-was-dropped.md)
- 9406: [Waiting ends were given up after a restore, and stranded by a lost child](9406-waiting-ends-after-a-restore-or-a-lost-child.md)
- 9407: [Envoy's charge with no call added its fallback](9407-a-charge-with-no-call-added-its-fallback.md)
- 9408: [A lost report was logged with a wrong amount, or raised no alert](9408-a-lost-report-was-logged-wrongly-or-raised-no-alert.md)
- 9409: [Anybody could forge the line that tells an operator to charge](9409-anybody-could-forge-a-line-of-lost-usage.md)
- 9410: [A reboot, or an emptied /dev/shm, lost the reports that waited](9410-a-reboot-lost-the-ends-that-waited.md)
- 9412: [The first mend of spreading edits left a race, and ended too soon](9412-the-first-mend-of-spreading-edits-left-gaps.md)
- 9414: [A count that was carried into a sliding window lasted up to two periods](9414-a-carried-count-lasted-two-periods.md)
- 9415: [Removing a value's own rule forgot its count](9415-a-removed-rule-forgot-its-count.md)
- 9416: [An up_to budget that had room was blamed for a refusal](9416-an-up-to-budget-was-blamed-for-a-refusal.md)
- 9417: [After an edit, the feed told of refusals that did not happen](9417-an-edit-raised-events-of-no-refusal.md)
- 9418: [Behind Envoy, a look at an account admitted without end](9418-a-look-at-an-account-admitted-without-end.md)
- 9420: [The last releases of a long outage were dropped](9420-the-last-releases-of-an-outage-were-dropped.md)
- 9430: [Removing one value's own rule got everybody else refused](9430-removing-one-values-rule-refused-the-others.md)
- 9431: [After an edit to a bucket, a refund of 1 forgave the old rule's whole count](9431-a-refund-after-an-edit-forgave-the-old-count.md)
- 9432: [The manifests for Kubernetes stopped a roll back](9432-the-manifests-stopped-a-roll-back.md)
- 9433: [Refused requests behind Envoy filled a share with receipts](9433-refused-requests-filled-a-share-with-receipts.md)
- 9434: [A paused edge ran begins after their release](9434-a-paused-edge-ran-begins-after-their-release.md)
- 9435: [An edge that restarted in an outage of several groups dropped ends](9435-a-restarted-edge-dropped-the-ends-of-several-groups.md)
- 9501: [Two slow replicas held back the majority](9501-two-slow-replicas-held-back-the-majority.md)
- 9511: [A storm of many users never ended](9511-a-storm-of-many-users-never-ended.md)
- 9512: [A storm of scripts never ended](9512-a-storm-of-scripts-never-ended.md)
- 9513: [A load stood still beside its own user's requests](9513-a-load-stood-still-beside-its-own-users-requests.md)
- 9514: [Refused reads got UNKNOWN long after an outage](9514-refused-reads-got-unknown-long-after-an-outage.md)
- 9515: [bench stopped reading, and blamed the store](9515-bench-stopped-reading-and-blamed-the-store.md)
- 9516: [A catch-up stayed with a slow donor](9516-a-catch-up-stayed-with-a-slow-donor.md)
- 9517: [A merge freed no room until it ended](9517-a-merge-freed-no-room-until-it-ended.md)
- 9518: [A replica was ready while its writes failed](9518-a-replica-was-ready-while-its-writes-failed.md)
- 9519: [A tenant had a turn for each of its users](9519-a-tenant-had-a-turn-for-each-of-its-users.md)
- 9520: [A restarted replica does not catch up on a narrow link](9520-a-restarted-replica-does-not-catch-up-on-a-narrow-link.md)
- 9540: [A storm hid in the cluster, behind the edges' empty queues](9540-a-storm-hid-in-the-cluster.md)
- 9600: [Followers on copies of one folder made a split erase the parent](9600-copied-followers-made-a-split-erase-the-parent.md)
- 9601: [`split --undo` said that nothing had changed after the keys had left](9601-undo-said-that-nothing-had-changed.md)
- 9602: [Two runs of `split` took each other's steps for their own](9602-two-runs-of-split-took-each-others-steps.md)
- 9603: [A resumed `split` ignored `--together`](9603-a-resumed-split-ignored-together.md)
- 9604: [A split was done, and no edge found the salvaged group](9604-a-split-was-done-and-no-edge-found-the-group.md)
- 9605: [A split for a tenant below a customer moved none of its accounts](9605-a-split-for-a-tenant-below-a-customer-moved-no-accounts.md)
- 9606: [`init --if-empty` on a voter's new disk served an empty store](9606-init-if-empty-served-an-empty-store.md)
- 9607: [A fetch mixed two states that differed](9607-a-fetch-mixed-two-states.md)
- 9608: [A replica that has just answered joins old copies](9608-a-replica-that-answered-joins-old-copies.md)
- 9609: [A process exited at each start if its flags were newer than its folder](9609-flags-that-were-newer-than-their-folder.md)
- 9610: [After `--child-lost`, a listing skipped a healthy group](9610-a-lost-child-made-a-listing-skip-a-group.md)
- 9611: [After `--child-lost`, the feed hid lapses](9611-a-lost-child-hid-lapses-from-the-feed.md)
- 9700: [A statement fell between two exports](9700-a-statement-fell-between-two-exports.md)
- 9701: [A rewind brought back older tiers and plans, or dropped a tier](9701-a-rewind-brought-back-older-tiers.md)
- 9702: [A rewind granted a day's limit, or a period's allowance, twice](9702-a-rewind-granted-a-day-or-a-period-twice.md)
- 9703: [No backup restored a new group](9703-no-backup-restored-a-new-group.md)
- 9704: [A restored group was activated alone](9704-a-restored-group-was-activated-alone.md)
- 9705: [The tools failed on a full store](9705-the-tools-failed-on-a-full-store.md)
- 9706: [Three tools overlooked accounts](9706-three-tools-overlooked-accounts.md)
- 9707: [A restore from before a first split granted the same money twice](9707-a-restore-from-before-a-first-split-granted-twice.md)
- 9708: [A hold that 0.3 lost stays given back](9708-a-hold-that-0.3-lost-stays-given-back.md)
- 9730: [A restored child repeated its parent's events](9730-a-restored-child-repeated-its-parents-events.md)
- 9731: [`restore` printed a digest that no replica showed](9731-restore-printed-another-digest.md)
- 9732: [A `vouch` let two new disks serve an empty store](9732-a-vouch-let-new-disks-serve-an-empty-store.md)
- 9733: [Two releases rewound one cluster to different states](9733-two-releases-rewound-to-different-states.md)
- 9734: [A rewind granted a member's limit twice in one period](9734-a-rewind-granted-a-members-period-twice.md)
- 9800: [A listing's cursor told other tenants' balances](9800-a-cursor-told-other-tenants-balances.md)
- 9801: [A secret that was replaced in place stayed in force](9801-a-replaced-secret-stayed-in-force.md)
- 9802: [A half-written secret logged in](9802-a-half-written-secret-logged-in.md)
- 9803: [A reader's lists of tiers took a replica past its memory](9803-lists-of-tiers-passed-the-memory-bound.md)
- 9804: [Statements passed formulas and a terminal's escapes](9804-statements-passed-formulas-and-escapes.md)
- 9805: [An older backup replaced a newer one](9805-an-older-backup-replaced-a-newer-one.md)
- 9806: [A schedule took another cluster's backups for its own](9806-a-schedule-counted-another-clusters-backups.md)
- 9807: [`activate` changed one group of a store, and reported success](9807-activate-changed-one-group-of-a-store.md)
- 9808: [An export beside a backup left customers out](9808-an-export-mixed-two-backups.md)
- 9809: [`promote --partial` said that it had what it had given up](9809-a-partial-promotion-claimed-too-much.md)
- 9810: [Two `accounts apply` at once left tiers that neither file had](9810-two-applies-left-a-tier-without-limits.md)
- 9811: [Another cluster's backup was replaced if it could not be read](9811-an-unreadable-backup-was-replaced.md)
- 9812: [While an edit of a period spread, two edges admitted twice the limit](9812-a-spreading-edit-doubled-a-limit.md)
- 9813: [After an edit of a rule, refunds were taken back](9813-an-edit-took-refunds-back.md)
- 9814: [An edit of a rule forgave an overdrawn limit](9814-an-edit-forgave-an-overdraft.md)
- 9815: [Three faults of edited rules and shadow rules that are still open](9815-three-open-faults-of-edited-and-shadow-rules.md)
- 9816: [Tries that waited behind a paused edge's full socket were charged again](9816-tries-behind-a-full-socket-were-charged-again.md)
- 9817: [A try that waited for a paused process's TLS handshake was charged again](9817-a-try-behind-a-handshake-was-charged-again.md)
- 9818: [The judge of accounts accepts a call that lapses late](9818-the-judge-accepts-a-late-lapse.md)
- 9819: [Through an edge, scripts that had named a minute were refused at once](9819-an-edge-ignored-a-scripts-long-deadline.md)
- 10010: [Lanes took room from the records](10010-lanes-took-room-from-the-records.md)
- 10410: [Too low a bound cost a replica that was behind its saved state](10410-too-low-a-bound-cost-a-replica-its-state.md)
- 10411: [A replica fetched a state though its peers had the log](10411-a-state-was-fetched-though-the-log-was-there.md)
- 10502: [A write searched the shared list between the ends of joint holds](10502-a-write-searched-between-joint-holds.md)
- 10503: [The check of accounts gave up on records of half a second](10503-the-check-of-accounts-gave-up-on-short-records.md)
- 10600: [The judge of accounts let an outage precede any command](10600-the-judge-knows-when-a-group-served.md)
- 10601: [The close of a hold on very many long keys got OOM](10601-a-close-on-very-many-long-keys-got-oom.md)
- 10602: [The judge of accounts gave up long before the outage that it needed](10602-the-judge-gave-up-before-an-outage.md)
- 10603: [A group that was founded anew bore witness for an old plan](10603-a-new-group-bore-witness-for-an-old-plan.md)
- 10604: [A plan of the abandoned store outranked a change after a rewind](10604-an-abandoned-plan-outranked-a-later-change.md)
- 10605: [A refund paid an expired credit into a later counter](10605-a-refund-paid-an-expired-credit-into-a-later-counter.md)
- 10606: [A rule in shadow mode raised events of refusals](10606-a-shadow-rule-raised-events-of-refusals.md)
- 10610: [A new edge said TRYAGAIN for an unknown plan in format 10](10610-a-new-edge-said-tryagain-for-an-unknown-plan-in-format-10.md)
- 10611: [A rewind in format 10 gives no lead](10611-a-rewind-in-format-10-gives-no-lead.md)
- 10612: [A refund made an overdrawn promotion last](10612-a-refund-made-an-overdrawn-promotion-last.md)
- 10613: [A far expiry lost a refund](10613-a-far-expiry-lost-a-refund.md)
- 10614: [The checker required wrong refunds](10614-the-checker-required-wrong-refunds.md)
- 10700: [SIGTERM dropped the usage of a Python client that another thread had made](10700-sigterm-dropped-the-usage-of-a-client-of-another-thread.md)
- 10701: [An edge's power cut lost its last reports, uncounted](10701-a-power-cut-lost-reports-uncounted.md)
- 10702: [The ends of a domain that an edge had never known were dropped, uncounted](10702-the-ends-of-an-unknown-domain-were-dropped-uncounted.md)
- 10703: [A command ran after its deadline if its client kept writing through a pause](10703-a-command-ran-late-behind-newer-bytes.md)
- 10704: [Requests that were plainly refused behind Envoy left receipts](10704-refused-requests-left-receipts.md)
- 10705: [The end of a free call was dropped in the middle of an outage](10705-a-free-calls-end-was-dropped-in-an-outage.md)
- 10706: [Removing a value's own rule forgot its count, a second time](10706-a-removed-rule-forgot-its-count-again.md)
- 10707: [Five faults of the packages and of edited rules that stay open](10707-five-faults-that-stay-open.md)
- 10710: [A Python program ran on after it had killed itself](10710-a-python-program-ran-on-after-killing-itself.md)
- 10711: [The stand-in for a handler swallowed SIGTERM](10711-the-stand-in-swallowed-sigterm.md)
- 10712: [A fresh command was refused after a pause, if its connection had ever pipelined](10712-a-lone-command-was-refused-after-a-pause.md)
- 10713: [Three small faults of removed rules and shadow rules](10713-three-small-faults-of-removed-and-shadow-rules.md)

<!-- End of the generated part. -->
