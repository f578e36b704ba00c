# Times other requests before and after a key with 3 million holds is deleted.
. $(dirname $0)/cl.sh
W="--workload norrland --key-scale 0.05 --run-id x"; S="--addrs $E --rate ${RATE:-100000} --connections 32 --tick 500us --steps send"
bn load $W --addrs $R --steps load; redis-cli -p $rp set big 999999999999 >/dev/null
redis-benchmark -p $rp -c 8 -P 500 -n 3000000 -r 2000000000 -q th.reserve big __rand_int__ 1 3600000 >/dev/null 2>&1
bn usual $W $S --seconds 5 --warmup 1s; u() { redis-cli -p $rp info | grep -E '^used_memory:|fullness' | tr -d '\r' | xargs; }; u
(sleep 0.5; redis-cli -p $rp del big >/dev/null; prof 3) & bn del $W $S --seconds 6; show usual; show del; u
