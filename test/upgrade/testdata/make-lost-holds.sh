#!/usr/bin/env bash
# Makes lost-holds.*.tar.gz with version 0.3, whose load leaves out a joint hold that the books of its long key do not lead to.
# Each has the folders of three replicas, and a backup. It needs redis-cli, curl and the ports from $PORT (by default 17000) to 22 above.
#
#   ./make-lost-holds.sh only    # no replica starts again, since the counters have no other hold
#   ./make-lost-holds.sh beside  # each has a reserve too; one replica has restarted, and answers 99 where the others answer 49
set -euo pipefail
cd "$(dirname "$0")"
case=$1 port=${PORT:-17000} work=$(mktemp -d) pids=()
peers=127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2)) tallyhouse=$work/tallyhouse
raised=$(printf 'raised:%0249d' 0) longest=$(printf 'longest:%0504d' 0) decades=2500000000000
trap 'kill -9 "${pids[@]}" 2>/dev/null || true; rm -rf "$work"' EXIT

start() {
	"$tallyhouse" serve --id "$1" --peers "$peers" --data "$work/replica-$1" --max-disk 64MiB --max-memory 512MiB --max-id-life 800000h --max-hold-life 800000h \
		--listen 127.0.0.1:$((port + 10 + $1)) --http 127.0.0.1:$((port + 20 + $1)) 2>>"$work/log" &
	pids[$1]=$!
}
await() { curl -fs --retry 60 --retry-delay 1 --retry-all-errors -o /dev/null 127.0.0.1:$((port + 20 + $1))/readyz; }
stop() { kill "${pids[$1]}" && wait "${pids[$1]}" && unset "pids[$1]"; }
send() { redis-cli -e -p $((port + 10)) "$@" >/dev/null; }

mkdir "$work/source"
git -C "$(git rev-parse --show-toplevel)" archive dab38e5e | tar -xC "$work/source"
(cd "$work/source" && go build -trimpath -buildvcs=false -o "$tallyhouse" ./cmd/tallyhouse)
for id in 0 1 2; do "$tallyhouse" init --id $id --peers "$peers" --data "$work/replica-$id" && start $id; done
for id in 0 1 2; do await $id; done

send TH.PLAN SET basic ALLOWANCE 100
send TH.PLAN SET credit ALLOWANCE 0 OVERDRAFT 100
send SET "$raised" 99
send SET "$longest" 50
send TH.HOLD raised 1000 SPEND "$raised" 150 PLAN basic
send TH.HOLD raised $decades SPEND "$raised" 150
send TH.HOLD longest $decades SPEND month 150 PLAN credit THEN "$longest"
send INCRBY "$longest" 49
if [ "$case" = beside ]; then
	for key in "$raised" "$longest"; do send INCR "$key" && send TH.RESERVE "$key" other 1 $decades; done
fi
for _ in $(seq 38); do send INCR filler && sleep 1; done # until the books have ended
"$tallyhouse" backup "$work/backup" --http 127.0.0.1:$((port + 20))
sleep 2

if [ "$case" = beside ]; then
	stop 2 && start 2 && await 2
	balances=$(for id in 0 1 2; do redis-cli -p $((port + 10 + id)) MGET "$raised" "$longest"; done | xargs)
	[ "$balances" = "49 49 49 49 99 99" ] || { echo "the balances are $balances"; exit 1; }
fi
for id in 0 1 2; do stop $id; done
tar -cC "$work" --sort=name --owner=0 --group=0 backup replica-0 replica-1 replica-2 | gzip -9n >"lost-holds.$case.tar.gz"
if [ "$case" = only ]; then
	for id in 0 1 2; do start $id; done
	sleep 5
	[ "$(grep -c 'the holds of 2 counters are missing' "$work/log")" -ge 3 ] || { echo "some replica has loaded its folder"; exit 1; }
fi
