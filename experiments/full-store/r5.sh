# Times scripts with several debits or reserves on the same keys.
. $(dirname $0)/cl.sh
for k in a b c d e f; do redis-cli -p $ep set $k 999999999999 >/dev/null; done
t() { echo $1 $(timeout 8 redis-benchmark -p $ep -c 200 -n ${4:-20000} -r 1000000000 --csv eval "for i=1,$2 do redis.call($3) end" 6 a b c d e f __rand_int__ 2>&1 | tail -1 | sed 's/.*__rand_int__//' | cut -c1-90); }
t debit4 4 "'TH.DEBIT',KEYS[i],1"; t reserve4 4 "'TH.RESERVE',KEYS[i],ARGV[1],1,60000" $N;  t reserve6 6 "'TH.RESERVE',KEYS[i],ARGV[1],1,60000" $N
