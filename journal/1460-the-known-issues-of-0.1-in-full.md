# 1460. The known issues of version 0.1, in full

**Problem.** The README had 4,651 words, and 84% of them were this list. Each entry tried to give every condition under which its bug shows, so few could be read.

**Options.** Shortening the entries in place would have left the README four times too long. Dropping the conditions would have lost what somebody needs in order to mend a bug.
Keeping a second, exact list among the documents would have meant two lists to keep true.

**Chosen.** [Known issues](../docs/known-issues.md) has the open defects, and [assumptions](../docs/assumptions.md) has what no program can mend. Both say what a user sees and what to do.
Each entry names the promises that it breaks, which replaces a table of verdicts that said the same from the other side. The exact conditions are below, as they stood at 81f52bb8. An entry that is on neither page has been mended since.

## Old copies of disks and machines

- **A virtual machine that is resumed from an old snapshot, and is not told so, can undo commands.** Where the replica [can read `/dev/vmclock0`](../docs/operating/runbook.md), that counts as a reboot and is safe. Elsewhere it rebuilds as soon as it hears a peer that remembers more of it. But it looks merely paused to peers that have been away since the snapshot, and may give them other commands than the rest have. Empty its folder before it rejoins the network. If all five are resumed from different moments, most disks are old, so the cluster stays down either way.
- **A machine whose perfect clone was vouched for can undo commands.** `vouch` refuses a folder that has been copied, but cannot tell a copy of the disk's blocks where the machine id, the network card's address and the drive's serial number are all the same or missing, as they can be in containers. The first machine, if it has not rebooted, still takes its own folder for current, and the replicas that were away know no better. [No program can tell](bugs/841-a-copy-was-vouched-for-beside-new-machines.md#what-cannot-be-mended). Reboot or empty the original before you vouch for a clone.
- **A rebooted replica can give up its keys if most of its peers are copies that ran elsewhere.** Its own folder must have been copied and run with them, and they must have changed their coordinator over sixteen times since. Its folder then [looks just like an old one](bugs/840-a-history-remembers-where-it-saw-each-replica.md#what-cannot-be-mended), which must catch up by itself. In any other fork it stops and keeps its folder, unless it holds no more than a few milliseconds of its own side. Make a second cluster with `backup` and `restore`, and never by copying folders.

## Wrong answers

- **A key's life includes the time for which its write was held up.** A key or a hold lives from the moment when its write was proposed, and reads at other replicas do not wait for that write. So if a slow link holds it up, they find the key for [so much less than its time to live](bugs/1075-a-write-that-was-held-up-lived-less.md), or never. That can be up to about a second. Count a life from when you sent the command, and not from its reply.
- **A reserve that is stranded while no barrier passes can open a settled hold again.** Its replica must have been cut off as it proposed it, and a retry must have opened and settled the hold meanwhile. After five seconds it should not run, but [only a barrier can show that it is late](bugs/1240-the-agreed-clock-stood-still-for-a-stranded-reserve.md). So it runs however late, if the majority was lost within four seconds and until the replica is back, as in a restart of all. It can also run just after the five seconds, or later during an election. Its amount is then held until the hold lapses or is settled again. Wrap the reserve in `TH.ONCE`, which is safe from this.
- **A counter that becomes a string loses its holds.** An `INCRBYFLOAT`, `APPEND` or `SET` whose result is no integer drops them as `DEL` does, and what they took does not come back. Only a counter can have holds, and to refuse those commands [takes a new format](bugs/1097-holds-of-a-counter-that-becomes-a-string.md). Use only integers on a key that has holds.
- **A client that resends a whole pipeline for one refusal can be charged twice.** The commands behind the refused one may have run. go-redis 9 and redis-py are [kept from that](../docs/concepts/retries.md), but versions that do not name themselves cannot be known, and other clients' parsers need the usual prefix. Turn such a client's retries off, or wrap its writes in `TH.ONCE`.
- **A bit that flips in a command or a reply on its way can give a wrong answer.** What a replica keeps in memory is [checked before each use](../docs/concepts/guarantees.md), but not what only passes through it or an edge, nor the processor's work. If one replica's state goes wrong so, it answers wrongly until the next write to that key or a checkpoint shows it, and then rebuilds. If other faults leave no majority to say which state is right, service stops until [you decide](../docs/operating/runbook.md). Use memory that corrects errors.
- **A flood can make Envoy give up on its calls, and admit the requests.** The edge refuses what it sheds. But Envoy by default admits a request whose call outlasts its `timeout`, as when Envoy itself is short of processor time, or is stopped by its circuit breaker. Reports of usage that are shed, or find the store full, are lost. Long headers make a flood cheaper. Set `failure_mode_deny`, and keep `max_request_headers_kb` low.
- **A flood can get Envoy's requests refused, though their rules never refuse.** A call that is shed or too large is judged by its own rules. But one whose request is held up behind other calls, as most are in a flood of long headers, [may name any limit](../docs/guides/envoy.md). So may one with dozens of descriptors, or a long value whose middle a rule looks at. If any of the edge's limits is enforced, that visitor gets 429. Nothing is charged. To wait for such requests [gets more past their limits](bugs/1090-a-long-request-was-refused-unread.md#an-attempt-that-failed). Keep `max_request_headers_kb` low, or send such traffic to an edge that enforces nothing.
- **An id that is reused for another command can get the first reply, once in 2⁶³.** That should be an error, but an id keeps only a [fingerprint](../docs/internals/hashes.md) of its command. The other command does not run. No client can better that chance, except with an id from a backup of format 5 or less. Give each new command a new id.

## Wrong clocks

- **If most clocks move forward while their machines reboot, keys can end early.** Nothing tells that from having been off for so long. Holds and ids end too. It takes clocks that come back fast, or that were slow and are set right meanwhile, and a majority that hears for two seconds from no machine that has stayed up. If one is heard, they can still end early by the delay of its messages. It is heard only over a link that works both ways, and a replica that was founded and has never run [does not wait for it](bugs/1231-a-founder-took-an-old-cluster-for-new.md). Without [markers](../docs/operating/runbook.md), a restart counts as a reboot. Restoring a backup is like such a reboot. Start replicas only after their clocks are set, and set slow clocks right while the replicas run.
- **A slow or frozen clock can make keys end late, in a bare majority or after most machines reboot.** A majority is bare also if the rest run on empty folders after a reboot. The clock's machine must have rebooted with a clock that went back, or have been frozen from outside, as a virtual machine can be. A frozen one also holds back a majority that reboots, if no sound machine has stayed up. So do fast clocks that are set right during a power cut, if the other clocks that are left are no majority, and either they move by less than the cut lasts or some of those others had been away ever since they went fast, or since [their replicas last started](bugs/1202-a-restart-forgot-who-had-been-seen.md). The cluster then loses at most the time for which it had no majority. It also loses all that a time service takes off such a clock by slowing it, which can be 8% for as long as the majority is bare. Nothing ends early, but older keys live longer by that much, and `TIME` is behind until it has caught up, which takes a hundred times as long. A restore can [put it forward](../docs/operating/runbook.md).
- **Just after a virtual machine was frozen, a key can outlast its end by a second.** If all its clocks stood still, its replica goes on from the old time until it hears from the others. A plain read, addition or debit that it takes in that moment finds a key or hold that ended during the freeze, if that was in the second since the cluster last agreed on its clock. What it adds then ends with the key. Commands that set an end or measure time ask the others first, and nothing ends early. Stop a replica before you freeze its machine.
- **After an edge was frozen, an id can outlast its end by about a tenth of a second.** If all the clocks of an edge or a Go client stood still for less than that, it [cannot tell the freeze from drift](bugs/1074-what-is-left-of-the-clocks.md#a-short-freeze-of-an-edge). Until it next hears the time, a new use of an id that has just ended gets the first reply, and charges nothing. It can miss a longer freeze if the server that it asks was frozen too, or its connection is new. Give each new command a new id.
- **A Go client behind an edge can get `UNKNOWN` when a replica that is ahead returns.** The replicas' accounts of the time must differ by over 30 ms, as they can if they are far apart and a clock is wrong. The edge's time then moves forward, which the client [cannot tell from a freeze](bugs/1074-what-is-left-of-the-clocks.md). Only the tries with ids of that one round trip get it, with the commands that went as one with them. A retry with the same id gets the right reply. Set the clock right, or point the client at the replicas.
- **A new cluster with a wrong clock may wait for more replicas.** If only a bare majority has started, and their clocks differ by a quarter of a second, they cannot tell which is right. They log that, and serve once the clocks agree or the others start.

## Stops and delays

- **With two replicas down, a reboot of a third stops service.** So does a reboot of two more while one is down, and a reboot of any while two have lost or old disks, though all five run. Sound disks [look just like old copies](842-which-starts-must-wait.md), and a right answer comes first. Start the missing replicas, one of them on an empty folder if its own is lost. If you cannot, or two disks are lost or old, [vouch](../docs/operating/runbook.md) for the disks. A process that merely restarts does not wait.
- **After all replicas have rebooted, one of them must reach all the others.** The coordinator then needs every vote, and votes are not passed on. With five replicas it takes three broken links to prevent that, or two and a lost disk. Nothing is lost, and they serve once a link is mended.
- **A new disk joins only once it has working links with a majority of the others.** With three replicas, one broken link is enough to keep it out, even if that breaks after it has been given a folder. It must hear that they vote, get its number from them, and [read their clocks](bugs/1070-a-new-disk-reads-the-clocks-before-it-joins.md), which are not passed on. The others serve, nothing is lost, and it joins once the link is mended.
- **A start can refuse a much lower bound, though the keys fit.** That takes more writes at once, under the old bounds, than the new ones have room for, and no save since. A stop in good order saves what the replica has, so that is after a crash, if its peers take such writes while it is down, or if all are stopped at once while commands still come. Nothing is lost, and the error says [what to do](../docs/operating/runbook.md).
- **A lone replica can stop for damage that its memory could repair.** That happens if the process is killed before it has noticed and repaired the damage, or if its folder is deleted and other files are put in its place. It notices a deleted file or folder within about half a second, and rot or a file that is cut short at its next scrub. Restore a backup. A replica with peers fetches the state from them.
- **Commands that commute can wait for a coordinator.** None commutes with a [barrier](../docs/internals/glossary.md), and only a coordinator can settle one. There is one every second, and more for checkpoints, backups, scans and a short `--scrub-every`. If the coordinator fails at such a moment, all commands wait until the next is elected. Do not raise `--election-timeout` further than the network needs.
- **Replicas that are seconds apart may not answer.** Beyond a round trip of ten seconds they never do, since a command can take two, and no client of an edge waits longer. Beyond two seconds, one that has just started refuses commands until it can believe its own clock, which takes about a minute for each further 1.2 s. Beyond one second, so does one whose clock is wrong, for as long as that lasts. Nothing is lost. Keep them [in one region](../docs/operating/sizing.md).
- **Near capacity, a retry storm can outlast its cause.** At 80% of the capacity, only [4 of 11 real storms](bugs/881-http-callers-were-kept-short-of-connections.md#the-runs) of HTTP clients that close their connections and dial again ended within two seconds. After a surge to three times the capacity, nothing was yet answered in time five seconds later. With [an earlier build](515-twenty-storms.md#the-runs), two of five storms of gateways with long pipelines ended, one of two over gRPC, and all nine others, or five on a busier host. `make storms` shows these. In a model, a storm also lasts on 65,536 connections to one core, whose callers give up after 20 ms. Let callers wait before they retry, or stay well below the capacity.
- **A slight overload is noticed late.** Refusals begin only once 200 ms of work has piled up, since a load that [ends by itself](bugs/1110-strict-tests-had-been-loosened.md) looks the same until then. That takes half a second at two fifths over the capacity, and a second at one fifth. Meanwhile callers wait, and those who give up soon can miss their answers. [Name a deadline](../docs/concepts/overload.md) for them.
- **A gateway that looks like a loader can stay in a retry storm.** Loaders are never refused, so nothing clears away the requests that it has given up on. That takes one connection that is far behind from its beginning and is its user's only such, or connections that each send over 100,000 commands a second, or whose retries alone outrun the cluster. A plain `redis-cli --pipe` [sends just the same](bugs/512-gateways-that-begin-with-a-backlog.md#what-cannot-both-hold). [Name a deadline](../docs/concepts/overload.md) for such gateways, which the users file can do.
- **A loader that sends at its own pace can be refused.** Under 100,000 commands a second it looks like a gateway, so it can get `TRYAGAIN` in a stall of over a second, in a storm of its own user, or when several together outrun the cluster. So can any loader that starts together with such a one, or with its own user's gateways. The refused commands did not run. Have it [declare its patience](../docs/concepts/overload.md) with `TH.DEADLINE 0`, or give its user `deadline: none`.
- **A deep pipeline can get no reply for seconds, while its later commands run.** A command that had to wait for an earlier one on its key then [waits behind up to 8,192 later ones](bugs/1191-an-early-command-waits-behind-later-ones.md), and replies go in order. Where a slow cluster gives the connection 800 commands a second, that is ten seconds. Nothing is refused or lost, but a client that times out cannot tell what ran. Give loaders a long timeout, or send a thousand commands at a time.
- **A replica that must fetch the state fails the commands that it had begun, even a loader's.** That takes falling so far behind that its peers' logs no longer reach back, as a pause of seconds can bring about under small bounds. A loader's backlog waits. But what had been proposed gets `UNKNOWN`, since [a state has no replies](bugs/1091-a-replica-that-fetched-a-state-refused-its-loaders.md#what-is-left). Scripts that were about to run get `LOADING`, and so can writes to a store or a share that is nearly full. Those did not run. Load through an edge.
- **A loader's `TH.ONCE` is refused if it waits five seconds in its socket.** By then it [cannot be told from a repeat](../docs/concepts/retries.md), however patient the loader is. It gets `TRYAGAIN`, and did not run. So does a `TH.RESERVE`, also in a script, or a script or a value that only names that command. The wait in an edge's or a replica's queue counts too. A socket holds megabytes, so one loader is enough if its commands are slow: on a busy host, one `redis-cli --pipe` of 20,000 scripts that reserve had 54% refused through an edge. Plain commands took 150 loaders on four cores, where 30 were not enough. Keep fewer than a few seconds' work unanswered, or send the refused ones again.
- **Writes with short deadlines can starve a script on a hot key.** Writes wait for a script that may write if they keep overtaking it, but only for a quarter of their deadline. If that is less than about three round trips, the script gets `TRYAGAIN`. The default deadline is that short where a round trip between replicas takes over about 80 ms. So can a command that changes a hash or a sorted set, which runs as a script does. Commands on counters and strings, and `EVAL_RO`, always get through.
- **Scripts that may write can slow the writers of a hot key.** Writes wait for such a script if they keep overtaking it, even on a key that it only reads. With slow scripts their p99 has risen from 15 to 50 ms. They wait for at most a quarter of their deadline, and are not refused. Nothing waits for `EVAL_RO`, or for the script of a user who may only read its keys. Name a deadline for the writes.
- **Cleanup can more than double p99.** The log's syncs wait behind what a checkpoint or a backup writes, and a full store's checkpoints double what the disk must take. So a slow or shared disk shows it most: with five replicas on one, it has been [measured](../docs/benchmarks.md) at up to 40 times. A failover during a catch-up has given 2.3 times, and once 12. Give each replica a disk of its own with speed to spare, and write backups to another.

## Bounds and tenants

- **A tenant can pass its share while a replica is not heard.** The others [keep room](../docs/guides/tenants.md) for what each replica may have admitted since its last beacon. But a fifth of what was left can land on top if two fall silent one after the other, or if one goes on proposing while it lags by over a second. It can be one large command if the replica that fills the share has not heard the other since it started, or for a second. The bounds hold, and the tenant gets nothing new until it is back inside. In a full store the excess can come out of other tenants' room.
- **Tenants that act together can get a few of another's large values refused.** They must first find out which names are saved together, which no command shows. Each fortieth of the store that they fill with such names makes one name in 1,024 get `OOM` for a value of over about a two-thousandth of its tenant's share. Counters, limits, holds and ids have room kept for them, unless the share is tiny or its tenant adds very many in two seconds. Under bounds of less than 64 MiB, or while replicas lag, one tenant may be enough. Delete their keys.
- **In a full store, a value that exists cannot grow without end.** An `APPEND`, or any write that makes a value longer, gets `OOM` once the [room that is kept for growth](../docs/reference/limits.md) is used up. [No bound could hold otherwise](bugs/183-limiters-that-existed-failed-in-a-full-store.md). Counters, limits and holds that exist go on. Delete keys, or raise the bounds.
- **Many users who acknowledge nothing can get a light one refused.** Each may take half of the [room for sessions](../docs/reference/limits.md) that is left, so enough of them leave almost none. Long replies and new sessions leave some for the short commands of running clients. Users who pile up short replies can take that too, and under small bounds a crowd can keep a new client out. An edge's users for whom it [may not act](../docs/reference/limits.md) have only its part between them, so there a few can be enough. The refused writes get `TRYAGAIN`, and did not run. Raise the bounds.
- **On a busy host, deep pipelines make another user's commands late.** About 7 ms of a loader's work is in flight, and nothing can overtake it. When the processors are taken away for a moment, that lasts several times as long. Beside four pipelines on four busy cores, 11% of lone debits took over 20 ms, against 0.2% alone. None was refused, but a deadline that short would be missed. Give replicas cores of their own, or pace the loader.
- **A flood of handshakes from thousands of addresses delays a first login.** Addresses from which somebody has logged in since the process started go ahead, and the last 2,048 are remembered. Nothing tells any other from the flood's, so it waits its turn: beside 2,000, from 1.8 s to over 8 s with two threads on shared cores. Use a firewall.
- **A flood from more addresses than there are places delays every login.** The rest of the flood then waits to be accepted, where a known address cannot go ahead. Beside 2,000 addresses, with TLS and `--max-memory 512MiB`, such a login took about a second over RESP, and now and then four over HTTP. A first login can be closed unanswered. Open connections keep their places. Raise `--max-connections`, or use a firewall.
- **Where an edge shares busy cores with replicas, one user's large commands can get another's refused.** The edge then reads late. On two cores up to 2% of the requests with a deadline of 20 ms can fail, and a tenth or more on a busy host or under Linux before 6.12. Give edges cores of their own.

## Seen, and not explained

These have no test, since nobody has been able to make them happen again at will. None gave a wrong answer, and all but the last were in earlier builds. [The journal](bugs/646-old-suspects-one-by-one.md#failures-that-were-never-traced) has the records.

A run of 300 million commands got `TRYAGAIN` for 0.08% of them, from its slowest edges, also while there was no fault. At 1.4 million commands a second, three runs stalled for seconds and refused up to 745,000.
Many requests were late once after a frozen coordinator woke, and once in a run with holds. On cores that were shared several times over, logs have filled and a catch-up has taken 22 s.
Replicas have fallen behind, and changed their coordinator, with no fault. And memory rose by 4 MiB in a run of an hour, which is too short to rule out a slow leak.
On a very crowded host, [three rounds of the fault suite](1250-the-last-timing-and-checks.md#the-checks) missed limits of ten seconds: two for a pipeline, and one for finding rot.
