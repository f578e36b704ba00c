#!/usr/bin/env bash
# Makes the files in this folder, with real builds from git's history. It needs redis-cli, curl and
# the ports from $PORT (by default 17000) to 39 above. Run it only to add a format: the point
# of the files is that an earlier build wrote them. If TestNoKilledFolderHasEveryAcknowledgedCommandByItself
# then fails, no add was chosen while the coordinator was frozen, so make them again.
#
#   ./make.sh 10 4ab09ed1         # a backup, and the folders of five replicas that were killed under load; so too 7 81f52bb8, 8 7a5f177f and 9 dab38e5e
#   ./make.sh 8 7a5f177f stopped  # only the folders of three replicas that panic at every start
#   ./make.sh 5 617bf51 backup    # only a backup; so too 1 e883ede and 3 e42c5fc
set -euo pipefail
cd "$(dirname "$0")"
format=$1 commit=$2 only=${3:-} port=${PORT:-17000} work=$(mktemp -d) pids=()
http=127.0.0.1:$((port + 20)) edge=$((port + 30)) tallyhouse=$work/tallyhouse
ids=(0 1 2) users=() login=() curl=(curl -fs) cli=(redis-cli -e)
if [ -z "$only" ]; then
	# A tenant whose share is full makes replicas log its commands with conditions.
	secret=0123456789abcdef
	ids=(0 1 2 3 4) users=(--users "$work/users.yaml") login=(--user ops --secret-file "$work/secret")
	curl+=(-u "ops:$secret") cli+=(--user ops --pass "$secret" --no-auth-warning)
	(umask 077 && echo $secret >"$work/secret")
	printf '%s\n' 'users:' '  - {name: ops, role: admin, secret_file: secret}' \
		'tenants:' '  - {name: tight, prefixes: ["load:tight:"], share: 2KiB}' >"$work/users.yaml"
fi
peers=$(for id in "${ids[@]}"; do echo 127.0.0.1:$((port + id)); done | paste -sd,)

crash() { ((${#pids[@]} == 0)) || kill -9 "${pids[@]}" 2>/dev/null || true; wait 2>/dev/null; pids=(); }
trap 'crash; rm -rf "$work"' EXIT

start() {
	local flags=(--max-disk 64MiB --max-memory 512MiB --checkpoint-every 32MiB "${users[@]}")
	((format < 3)) || flags+=(--max-id-life 800000h --max-hold-life 800000h)
	for id in "${ids[@]}"; do
		"$tallyhouse" serve --id "$id" --peers "$peers" --data "$work/replica-$id" "${flags[@]}" \
			--listen 127.0.0.1:$((port + 10 + id)) --http 127.0.0.1:$((port + 20 + id)) 2>>"$work/log" &
		pids+=($!)
	done
	# Writes go through an edge, so that there is a client session with its replies.
	"$tallyhouse" edge --replicas 127.0.0.1:$((port + 10)) --listen 127.0.0.1:$edge --http 127.0.0.1:$((edge + 1)) "${users[@]}" "${login[@]}" 2>>"$work/log" &
	pids+=($!)
	for id in "${ids[@]}" 11; do
		"${curl[@]}" --retry 60 --retry-delay 1 --retry-all-errors -o /dev/null 127.0.0.1:$((port + 20 + id))/readyz || { cat "$work/log"; exit 1; }
	done
}

write() {
	local verb since words database
	while read -r verb since words; do
		if [ "$verb" != write ] || ((since > format)); then continue; fi
		read -ra words <<<"${words//@/$1:}"
		if database=0 && [ "${words[0]}" = DB3 ]; then database=3 words=("${words[@]:1}"); fi
		"${cli[@]}" -p $edge -n $database "${words[@]}" </dev/null >"$work/reply" 2>&1 || { echo "${words[*]}: $(<"$work/reply")"; exit 1; }
	done <commands.txt
}

pack() { tar -cC "$work" --sort=name --owner=0 --group=0 "${ids[@]/#/replica-}" | gzip -9n >"format$format.$1.tar.gz"; }

# counted prints what each replica's status says of one thing.
counted() { for id in "${ids[@]}"; do "${curl[@]}" 127.0.0.1:$((port + 20 + id))/metrics | awk -v name="tallyhouse_$1" '$1 == name { print $2 }'; done; }

# fill_share makes the keys that the load adds to, and then others until the tenant is refused.
fill_share() {
	for id in "${ids[@]}"; do "${cli[@]}" -p $edge SET "load:tight:$id" 0 >/dev/null; done
	for ((i = 0; ; i++)); do
		[[ $("${cli[@]}" -p $edge SET load:tight:filler-$i 0 2>&1) != OOM* ]] || break
	done
}

# crash_under_load adds to two keys through each replica, and records how many adds were acknowledged. It freezes
# the coordinator just before the end, so that the last adds are chosen fast, and are nothing but votes in the logs.
crash_under_load() {
	local coordinator id key
	coordinator=$(counted coordinator | awk '$1 == 1 { print NR - 1 }')
	for id in "${ids[@]}"; do
		for key in "load:free:$id" "load:tight:$id"; do
			"${cli[@]}" -p $((port + 10 + id)) -r -1 TH.ADD "$key" 1 >"$work/$key" 2>/dev/null &
		done
	done
	sleep 0.3
	kill -STOP "${pids[coordinator]}"
	sleep 0.02
	crash
	(cd "$work" && grep -c '^OK$' load:*) | sed 's/:\([0-9]*\)$/ \1/' >"format$format.acknowledged.txt"
}

mkdir "$work/source"
git -C "$(git rev-parse --show-toplevel)" archive "$commit" | tar -xC "$work/source"
(cd "$work/source" && go build -trimpath -buildvcs=false -o "$tallyhouse" ./cmd/tallyhouse)
for id in "${ids[@]}"; do "$tallyhouse" init --id "$id" --peers "$peers" --data "$work/replica-$id"; done
start

if [ "$only" = stopped ]; then
	redis-cli -e -p $edge TH.PLAN SET basic ALLOWANCE 1000 && redis-cli -e -p $edge SET other 500
	printf '%s\r\n' 'TH.HOLD first 2500000000000 SPEND acme 30 PLAN basic' 'SET acme 100' 'TH.HOLD second 2600000000000 SPEND acme 5 PLAN basic' >"$work/batch"
	redis-cli -p $edge --pipe <"$work/batch"
	redis-cli -p $edge TH.CLOSE first SPEND acme 10 PLAN basic
	[ "$(grep -c '^panic: .* is not in its tree' "$work/log")" -ge 2 ] || { echo "no majority has stopped"; exit 1; }
	crash # the third may not have heard that the close was chosen
	pack stopped
	exit
fi

[ -n "$only" ] || fill_share
write merged
"${curl[@]}" -X POST "$http/admin/checkpoint" >/dev/null
write delta
if [ -z "$only" ]; then
	# A delta is saved when enough of the log is in use, so rewrite one key until each replica has saved another.
	before=$(counted deltas_total | sort -n | tail -1) merges=$(counted checkpoints_total)
	until (($(counted deltas_total | sort -n | head -1) > before)); do
		"${cli[@]}" -p $edge -r 20 SET filler "$(printf %08000d 0)x" >/dev/null
	done
	"${cli[@]}" -p $edge DEL filler >/dev/null
	deltas=$(counted deltas_total)
fi
write tail
if [ -z "$only" ]; then
	[ "$deltas $merges" = "$(counted deltas_total) $(counted checkpoints_total)" ] || { echo "the layers are not where their names say"; exit 1; }
	crash_under_load
	pack folders
	start
fi
"$tallyhouse" backup "$work/backup" --http "$http" "${login[@]}"
gzip -9n <"$work/backup" >"format$format.backup.gz"
"$tallyhouse" export "$work/backup" | LC_ALL=C sort >"format$format.csv"
