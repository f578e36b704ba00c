#!/usr/bin/env bash
# Makes the files in this folder, with real builds from git's history. It needs redis-cli, curl and
# the ports from $PORT (by default 17000) to 39 above. Run it only to add a format: the point
# of the files is that an earlier build wrote them.
#
#   ./make.sh 7 81f52bb8          # a backup, and the folders of three replicas that were killed; so too 8 7a5f177f
#   ./make.sh 8 7a5f177f stopped  # only the folders of three replicas that panic at every start
#   ./make.sh 5 617bf51 backup    # only a backup; so too 1 e883ede and 3 e42c5fc
set -euo pipefail
cd "$(dirname "$0")"
format=$1 commit=$2 only=${3:-} port=${PORT:-17000} work=$(mktemp -d) pids=()
peers=127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))
http=127.0.0.1:$((port + 20)) edge=$((port + 30)) tallyhouse=$work/tallyhouse

crash() { ((${#pids[@]} == 0)) || kill -9 "${pids[@]}" 2>/dev/null || true; wait 2>/dev/null; pids=(); }
trap 'crash; rm -rf "$work"' EXIT

start() {
	local flags=(--max-disk 64MiB --max-memory 512MiB --checkpoint-every 32MiB)
	((format < 3)) || flags+=(--max-id-life 800000h --max-hold-life 800000h)
	for id in 0 1 2; do
		"$tallyhouse" serve --id $id --peers "$peers" --data "$work/replica-$id" "${flags[@]}" \
			--listen 127.0.0.1:$((port + 10 + id)) --http 127.0.0.1:$((port + 20 + id)) 2>>"$work/log" &
		pids+=($!)
	done
	# Writes go through an edge, so that there is a client session with its replies.
	"$tallyhouse" edge --replicas 127.0.0.1:$((port + 10)) --listen 127.0.0.1:$edge --http 127.0.0.1:$((edge + 1)) 2>>"$work/log" &
	pids+=($!)
	for p in 20 21 22 31; do
		curl -fs --retry 60 --retry-delay 1 --retry-all-errors -o /dev/null 127.0.0.1:$((port + p))/readyz || { cat "$work/log"; exit 1; }
	done
}

write() {
	local verb since words database
	while read -r verb since words; do
		[ "$verb" = write ] && ((since <= format)) || continue
		read -ra words <<<"${words//@/$1:}"
		if database=0 && [ "${words[0]}" = DB3 ]; then database=3 words=("${words[@]:1}"); fi
		redis-cli -e -p $edge -n $database "${words[@]}" </dev/null >"$work/reply" 2>&1 || { echo "${words[*]}: $(<"$work/reply")"; exit 1; }
	done <commands.txt
}

pack() { tar -cC "$work" --sort=name --owner=0 --group=0 replica-0 replica-1 replica-2 | gzip -9n >"format$format.$1.tar.gz"; }

# counted prints what each replica's status says of one thing.
counted() { for id in 0 1 2; do curl -fs 127.0.0.1:$((port + 20 + id))/metrics | awk -v name="tallyhouse_$1" '$1 == name { print $2 }'; done; }

mkdir "$work/source"
git -C "$(git rev-parse --show-toplevel)" archive "$commit" | tar -xC "$work/source"
(cd "$work/source" && go build -trimpath -buildvcs=false -o "$tallyhouse" ./cmd/tallyhouse)
for id in 0 1 2; do "$tallyhouse" init --id $id --peers "$peers" --data "$work/replica-$id"; done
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

write merged
curl -fs -X POST "$http/admin/checkpoint" >/dev/null
write delta
if [ -z "$only" ]; then
	# A delta is saved when enough of the log is in use, so rewrite one key until each replica has saved another.
	before=$(counted deltas_total | sort -n | tail -1) merges=$(counted checkpoints_total)
	until (($(counted deltas_total | sort -n | head -1) > before)); do
		redis-cli -e -p $edge -r 20 SET filler "$(printf %08000d 0)x" >/dev/null
	done
	redis-cli -e -p $edge DEL filler >/dev/null
	deltas=$(counted deltas_total)
fi
write tail
if [ -z "$only" ]; then
	[ "$deltas $merges" = "$(counted deltas_total) $(counted checkpoints_total)" ] || { echo "the layers are not where their names say"; exit 1; }
	crash
	pack folders
	start
fi
"$tallyhouse" backup "$work/backup" --http "$http"
gzip -9n <"$work/backup" >"format$format.backup.gz"
"$tallyhouse" export "$work/backup" | LC_ALL=C sort >"format$format.csv"
