# Starts five replicas and four edges of the binary $B, for the other scripts here.
P=${PORTS:-61}; d=$(mktemp -d); l() { seq -s, -f "127.0.0.1:$1%g" 0 $2; }
peers=$(l ${P}0 4) R=$(l $((P+1))0 4) E=$(l $((P+3))0 3); rp=$((P+1))00 ep=$((P+3))00 hp=$((P+2))00; pids=
trap 'kill -9 $pids 2>/dev/null; sleep 1; rm -rf $d' EXIT
for i in 0 1 2 3 4; do $B init --id $i --peers $peers --data $d/$i >/dev/null; $B serve --id $i --peers $peers --data $d/$i --listen 127.0.0.1:$((rp+i)) --http 127.0.0.1:$((hp+i)) $SERVE >$d/r$i.log 2>&1 & pids="$pids $!"; disown; done
for i in 0 1 2 3; do $B edge --replicas $R --listen 127.0.0.1:$((ep+i)) --http 127.0.0.1:$((P+4))0$i >$d/e$i.log 2>&1 & pids="$pids $!"; disown; done
for i in 0 1 2 3 4; do until redis-cli -p $((rp+i)) info 2>/dev/null | grep -q role:voter; do sleep 0.1; done; done; sleep 0.5
bn() { n=$1; shift; $B bench --quiet --out $d/$n.gz "$@" >$d/$n.txt 2>&1; }
show() { echo $1 $($B bench merge --json $d/$1.gz|jq -c '[.overall|(.rate|round),.p50_ms,.p99_ms,.failed]+[.worst_miss_share,.wrong]'); }
prof() { [ -z "$PROF" ] || { curl -s -o $PROF "127.0.0.1:$hp/debug/pprof/profile?seconds=$1" & }; }
