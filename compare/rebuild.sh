#!/usr/bin/env bash
# Times the rebuild of a dead node under checkout traffic, on one machine, and counts the snapshots that it takes.
#
#   compare/rebuild.sh LARCH FOLDER
#
# Each node is pinned to one core and told that it has three. During the trade it shares that core with a busy loop, as
# a VM does with its host's other guests. The generator has the other cores.
# The folder should be in memory, or the nodes' one disk decides the time. Ports from 7400 up must be free.
set -euo pipefail
: "${NODES:=24}" "${NODE_MIB:=800}" "${NODE_REPLICAS:=150}" "${NODE_CARTS:=400}" "${TRADE_SECONDS:=45}"
larch=$(realpath "$1") folder=$2
mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
spare_cores=$(IFS=, && echo "${cores[*]:NODES}")
mkdir "$folder"
trap '{ kill -KILL $(jobs -p); wait; } 2>/dev/null; rm -r "$folder"' EXIT
export LARCH_ADDR=127.0.0.1:7400,127.0.0.1:7410

port() { echo $((7400 + 10 * $1 + $2)); }
for ((node = 0; node < NODES; node++)); do
	taskset -c "${cores[node]}" "$larch" start --data "$folder/$node" --marks "$folder/marks" --zone "z$((node % 3))" \
		--listen "127.0.0.1:$(port $node 0)" --resp "127.0.0.1:$(port $node 1)" --http "127.0.0.1:$(port $node 2)" \
		--cores 3 --memory 1GiB --join $LARCH_ADDR --tune merge-after=0s >"$folder/$node.log" 2>&1 &
	victim_pid=$!
done
"$larch" init --timeout 1m --addr "$(seq -s, -f 127.0.0.1:%g 7400 10 "$(port $((NODES - 1)) 0)")" >/dev/null
"$larch" config set history 0s >/dev/null

# Half of the ranges have the trade, and the others have values of 8 KiB, which are quicker to load than rows.
ranges=$((NODES * NODE_REPLICAS / 6)) values=$((NODES * NODE_MIB * 128 / 3))
shop=(taskset -c "$spare_cores" "$larch" bench --profile larchmont --keys $((ranges * 5000)) --stores "$NODES"
	--ranges $ranges --id-window 24h --ledger "$folder/ledger" --clients 6)
for ((range = 0; range < ranges; range++)); do printf 'v%04d/\n' $range; done | "$larch" split - >/dev/null
"${shop[@]}" --load-only &>/dev/null
sleep 5
fill() {
	python3 - "$1" "$NODES" $values $ranges "$(port "$1" 1)" <<'END'
import os, socket, sys
first, step, count, ranges, port = map(int, sys.argv[1:])
node = socket.create_connection(("127.0.0.1", port))
replies, left = node.makefile("rb"), [b"v%04d/%09d" % (i // step % ranges, i) for i in range(first, count, step)]
write = b"*3\r\n$3\r\nSET\r\n$15\r\n%s\r\n$8192\r\n%s\r\n"
while left:
    keys, left = left[:64], left[64:]
    node.sendall(b"".join(write % (key, os.urandom(8192)) for key in keys))
    left += [key for key in keys if not replies.readline().startswith(b"+")]
END
}
fillers=()
for ((node = 0; node < NODES; node++)); do
	fill $node &
	fillers+=($!)
done
wait "${fillers[@]}"

# counts prints a counter of each node but the last.
counts() {
	for ((node = 0; node < NODES - 1; node++)); do
		curl -s --noproxy '*' "127.0.0.1:$(port $node 2)/metrics" | awk "/$1/ { n = \$2 } END { printf \"%d\n\", n }"
	done
}
# growth prints the sum and the largest of the differences between two lists of counts.
growth() { paste <(echo "$1") <(echo "$2") | awk '{ s += $2 - $1; m = $2 - $1 > m ? $2 - $1 : m } END { print s, m }'; }

"${shop[@]}" --reuse --rate $((NODES * NODE_CARTS)) --time-scale 20 --fill none --retry-for 2s \
	--duration "${TRADE_SECONDS}s" >"$folder/trade" 2>&1 &
trade=$!
for ((node = 0; node < NODES; node++)); do
	taskset -c "${cores[node]}" bash -c 'while :; do :; done' &
done
sleep 8
victim_address=127.0.0.1:$(port $((NODES - 1)) 0)
victim=$("$larch" status --json | jq --arg addr "$victim_address" '.nodes[] | select(.addr == $addr) | .id')
echo "after $SECONDS s the victim has $(du -sm "$folder/$((NODES - 1))/state" | cut -f1) MiB"
{ kill -KILL "$victim_pid" && wait "$victim_pid"; } 2>/dev/null || true
sleep 4
before=$(counts snapshot-installed) began=$EPOCHREALTIME
"$larch" node remove --timeout 5m "$victim" 2>&1 | tail -n 1
took=$(bc <<<"$EPOCHREALTIME - $began") during=$(counts snapshot-installed)
wait $trade || true
grep -E '^ +[0-9,]+ +[0-9,]+ +[0-9]+  |Goodput|^Ledger' "$folder/trade" | cut -c -170
echo "snapshots, in all and at the busiest node: $(growth "$before" "$during") meanwhile," \
	"$(growth "$before" "$(counts snapshot-installed)") by the trade's end"
echo "rebuilt in $took s"
