#!/usr/bin/env bash
# The shop's trials that do something to the nodes: see journal/earlier-three-nodes.md. It needs Linux, 24 cores, curl and Python.
#
#   compare/trials.sh DIR load            once, first
#   compare/trials.sh DIR TRIAL RATE      cold, quarter (as root, with cgroups v1), rebuild, holds or overload;
#                                         RATE is in commands a second, of single holds
#   compare/trials.sh DIR idle            20,000 ranges, in a folder of its own
set -euo pipefail
dir=$1 trial=$2 rate=${3:-}
: "${LARCH:=bin/larch}" "${KEYS:=900000000}" "${HOLDS:=20000000}" "${HOLDS_TTL:=240}" "${LOAD_CORES:=12-23}"
export LARCH_ADDR=127.0.0.1:7410,127.0.0.1:7420,127.0.0.1:7430
log=$dir/$trial.log
pids=()
mkdir -p "$dir"
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT

start() {
	taskset -c $((4 * $1 - 4))-$((4 * $1 - 1)) "$LARCH" start --data "$dir/node$1" --memory 4GiB --join $LARCH_ADDR \
		--listen "127.0.0.1:74${1}0" --resp "127.0.0.1:74${1}1" --http "127.0.0.1:74${1}2" 2>>"$dir/node$1.log" &
	pids[$1]=$!
}
start_all() { start 1 && start 2 && start 3; }
whole() { "$LARCH" status --wait "${1:-60s}" >/dev/null 2>&1; }
crash() { kill -9 "${pids[$1]}" && { wait "${pids[$1]}" || true; } 2>/dev/null; }
ready() { until curl -sf "127.0.0.1:74${1}2/readyz" >/dev/null; do sleep 0.1; done; }

# timed prints how long a command took, under a name.
timed() {
	local TIMEFORMAT="$1: %1R s"
	shift
	{ time "$@" >/dev/null 2>&1 || echo "failed: $*"; } 2>&1
}

# shop starts the traffic, and returns once it has printed its first interval. report waits for its end.
shop() {
	: >"$log"
	taskset -c "$LOAD_CORES" "$LARCH" bench --profile larchmont --keys "$KEYS" --ledger "$dir/ledger" --reuse --single-holds --rate "$rate" --interval 2s "$@" >"$log" 2>&1 &
	traffic=$!
	until grep -q ' read ' "$log"; do kill -0 $traffic && sleep 0.2 || exit 1; done
}
report() {
	wait $traffic || true
	grep -E '^ *[0-9,]+ +[0-9,]+ +[0-9]+ |Ledger|Peak memory|holds expired|larch:' "$log" | tr -s ' ' | sed 's/^Catalogue[^.]*\. //'
	grep -o '[0-9.]* disk reads a hundred' "$log" || true
}

drop_caches() { sync && find "$dir" -type f -exec dd if={} iflag=nocache count=0 status=none \;; }

# scan times a RANGE through the Redis port, and tries again when it is refused.
scan() {
	python3 -c '
import socket
s = socket.create_connection(("127.0.0.1", 7411))
replies = s.makefile("rb")
while s.sendall(b"RANGE r s\r\n") or not replies.readline().startswith(b"*"): pass'
}

case $trial in
load)
	start_all && "$LARCH" init >/dev/null
	taskset -c "$LOAD_CORES" "$LARCH" bench --profile larchmont --keys "$KEYS" --ledger "$dir/ledger" --load-only 2>&1 | grep ^loading | tail -n 1
	seq -f 'r%03g' 0 299 | "$LARCH" split - >/dev/null
	seq -f 'r%03g,1' 0 299 >"$dir/small.csv" && "$LARCH" import --create "$dir/small.csv" >/dev/null 2>&1
	sleep 30 && du -sm "$dir"/node?/state
	;;
cold)
	drop_caches && start_all && timed "all ranges whole" whole
	shop --fill none --warmup 0s --duration 30s && wait $traffic || true
	echo "p99 of writes every 2 s:" $(sed -n 's|.* write [0-9.]*/\([0-9.]*\)/.*|\1|p' "$log")
	grep Ledger "$log"
	;;
quarter) # A node takes about 3.3 GiB itself, which leaves its page cache 1.5.
	drop_caches && start_all
	for n in 1 2 3; do
		group=/sys/fs/cgroup/memory/larch-$n
		mkdir -p $group && echo 4900M >$group/memory.limit_in_bytes && echo "${pids[n]}" >$group/cgroup.procs
	done
	whole && shop --fill holds --warmup 40s --duration 40s && sleep 70
	echo "page cache, MiB:" $(awk '$1 == "cache" { print int($2 / 1048576) }' /sys/fs/cgroup/memory/larch-?/memory.stat)
	report
	;;
rebuild)
	start_all && whole && shop --fill holds --warmup 20s --duration 90s && sleep 18
	crash 3 && rm -r "$dir/node3" && start 3
	rebuilt() { sleep 5 && whole 10m; }
	timed "rebuilt" rebuilt
	report
	;;
holds) # They fall due as fast as they were made. The restart comes before that, in the warm-up.
	start_all && whole
	shop --fill none --extra-holds "$HOLDS" --holds-ttl "${HOLDS_TTL}s" --await-expiry --warmup 60s --duration $((HOLDS_TTL - 60))s
	grep ^filling "$log" | tail -n 1
	crash 3 && start 3 && timed "restarted" ready 3
	report
	;;
overload)
	start_all && whole && sleep 10
	timed "verify, idle" "$LARCH" verify
	shop --fill none --warmup 0s --duration 10m && sleep 10
	timed "RANGE, overloaded" scan && timed "RANGE, overloaded" scan
	tail -n 1 "$log" | cut -c 1-100
	timed "verify, overloaded" "$LARCH" verify
	tail -n 3 "$log" | head -n 1 | cut -c 1-100
	kill -INT $traffic
	report
	;;
idle)
	start_all && "$LARCH" init >/dev/null
	seq -f 'k%05g' 1 19999 | "$LARCH" split - >/dev/null
	whole && sleep 60
	ticks() { awk '{ sum += $14 + $15 } END { print sum }' "/proc/${pids[1]}/stat" "/proc/${pids[2]}/stat" "/proc/${pids[3]}/stat"; }
	before=$(ticks) && sleep 20
	awk -v ticks=$(($(ticks) - before)) 'BEGIN { printf "idle: %.3f of a core a node\n", ticks / 100 / 20 / 3 }'
	;;
esac
