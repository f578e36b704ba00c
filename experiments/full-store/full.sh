# Times existing keys before and after ids fill the store. A fifth of the load has new ids.
SERVE="--max-memory ${MEM:-1GiB}"; . $(dirname $0)/cl.sh
echo '{"name":"ids","why":"x","seed":1,"connections":32,"phases":[{"seconds":9,"rate":1000}],"streams":[{"weight":1,"prefix":"w:","keys":10000,"key_bytes":44,"zipf":0,"amount":[1,2],"ops":{"once":1},"ttl_ms":'${TTL:-600000}',"initial":100000000000}],"faults":[]}' >$d/ids.json
r=${RATE:-100000}; W="--workload norrland --key-scale 0.05 --run-id x"; I="--workload $d/ids.json --run-id y"; S="--addrs $E --connections 32 --tick 500us --steps send --seconds 6 --warmup 1s"
bn load $W --addrs $R --steps load;  bn load $I --addrs $R --steps load
both() { bn $1 $W $S --rate $((r*4/5)) & a=$!; bn $1-ids $I $S --rate $((r/5)); wait $a; show $1; show $1-ids; }
both usual
for i in 0 1 2 3 4; do timeout 25 redis-benchmark -p $((rp+i)) -c 4 -P 500 -n 30000000 -r 2000000000 -q th.once $i-0123456789abcdef__rand_int__ ${TTL:-600000} th.debit z$i 1 >/dev/null 2>&1 & done; wait; echo filled at $SECONDS
both full; redis-cli -p $rp info | grep checkpoint_active; both later;  redis-cli -p $rp info | grep checkpoint_active
