#!/usr/bin/env bash
# One machine's part in a run of the shop on a fleet, with three zones, TLS and tokens: see docs/scale.md.
# Run each step on all the machines that it is for, at the same time. Faults are the operator's to cause.
#
#   certs                      once, beforehand; then copy SECRETS to every machine
#   start [SLOT]               on servers: start the machine's nodes, or one of them
#   crash [SLOT]               on servers: kill them
#   init                       on one machine: found the cluster, and make and spread its ranges
#   load                       on generators
#   open                       on one machine, once all have loaded: turn the history on, and wait for the replicas
#   shop NAME TIME FLAGS...    on generators: offer traffic from a Unix time, with these flags of larch bench; rates are in carts
#   floor-node SECONDS         on servers: run the floor's nodes for so long
#   floor NAME RATE            on generators: offer the floor that rate between them
#   usage SECONDS              anywhere: print the machine's use of cores, network and disk
#   larch ARGUMENTS...         anywhere: the command line, as an admin
#
# SERVERS and GENERATORS list the machines' names, and HOST is this one's. Each third of SERVERS is a zone.
set -euo pipefail
read -ra servers <<<"$SERVERS"
read -ra generators <<<"$GENERATORS"
: "${PER_MACHINE:=2}" "${MEMORY:=4GiB}" "${CLIENTS:=48}" "${ID_WINDOW:=24h}" "${HISTORY:=1h}" "${START_FLAGS:=}"
nodes=$((${#servers[@]} * PER_MACHINE))
: "${KEYS:=$((nodes * 300000000))}" "${RANGES:=$((nodes * 500 / 3 / 16 * 16))}"
: "${BIN:=bin}" "${SECRETS:=out/secrets}" "${DIR:=/var/tmp/larch}" "${RESULTS:=out/fleet}"
mkdir -p "$DIR" "$RESULTS"

# place prints where this machine is in a list, from 0.
place() {
	local i=0 name
	for name; do
		[[ $name == "$HOST" ]] && echo $i && return
		i=$((i + 1))
	done
	echo "this step is not for $HOST" >&2
	return 1
}

# addresses lists every node's, given the first port on a machine. Consecutive ones are in different zones.
addresses() {
	local slot i zone third=$(((${#servers[@]} + 2) / 3))
	for ((slot = 0; slot < PER_MACHINE; slot++)); do
		for ((i = 0; i < third; i++)); do
			for ((zone = 0; zone * third + i < ${#servers[@]}; zone++)); do
				echo "${servers[zone * third + i]}:$(($1 + 10 * slot))"
			done
		done
	done | paste -sd,
}

slots() { seq "${1:-0}" "${1:-$((PER_MACHINE - 1))}"; }
admin() { LARCH_CERTS=$SECRETS/admin "$BIN/larch" "$@"; }

# seeds lists three nodes, from the Nth on. A client fetches the whole map from its seed, so clients take different ones.
seeds() { echo "$(addresses 7400),$(addresses 7400)" | cut -d, -f$(($1 % nodes + 1))-$(($1 % nodes + 3)); }
LARCH_ADDR=$(seeds 0)
export LARCH_ADDR
catalogue=(--profile larchmont --keys "$KEYS")

start() {
	local machine port=$((7400 + 10 * $1))
	machine=$(place "${servers[@]}")
	# shellcheck disable=SC2086 # START_FLAGS is a list
	"$BIN/larch" start --data "$DIR/slot$1" --zone "zone$((machine * 3 / ${#servers[@]}))" --memory "$MEMORY" \
		--certs "$SECRETS/$HOST" --advertise "$HOST:$port" --join "$LARCH_ADDR" $START_FLAGS \
		--listen "0.0.0.0:$port" --resp "0.0.0.0:$((port + 1))" --http "0.0.0.0:$((port + 2))" \
		>>"$RESULTS/slot$1.log" 2>&1 &
	echo $! >"$DIR/slot$1.pid"
}

# shard runs this generator's share of larch bench, with its token.
shard() {
	local number
	number=$(place "${generators[@]}")
	LARCH_CERTS=$SECRETS/client LARCH_TOKEN=$(<"$DIR/token") "$BIN/larch" bench "${catalogue[@]}" \
		--addr "$(seeds $((3 * number)))" --shards ${#generators[@]} --shard "$number" --ledger "$DIR/ledger" "$@"
}

# load runs the Nth of so many loaders. They begin in turn, since each first asks every node how it is.
load() {
	local try
	sleep $(($1 / 4))
	for try in 0 1 2; do
		admin bench "${catalogue[@]}" --load-only --ranges 1 --lanes 1 --shard "$1" --shards "$2" \
			--addr "$(seeds $(($1 + 3 * try)))" && return
	done
}

# counters prints ticks (busy, taken by the host, and used by Larch), and TCP segments in and out.
counters() {
	awk '/^cpu / { print $2 + $3 + $4 + $7 + $8, $9 }' /proc/stat
	{ cat /proc/[0-9]*/stat 2>/dev/null || true; } | awk '$2 == "(larch)" { sum += $14 + $15 } END { print sum + 0 }'
	awk '/^Tcp: [0-9]/ { print $11, $12 }' /proc/net/snmp
}

step=$1
shift
case $step in
certs)
	"$BIN/larch" cert ca --ca "$DIR/ca"
	for server in "${servers[@]}"; do "$BIN/larch" cert node --ca "$DIR/ca" --out "$SECRETS/$server" "$server"; done
	"$BIN/larch" cert admin --ca "$DIR/ca" --out "$SECRETS/admin" fleet
	install -D "$DIR/ca/ca.crt" "$SECRETS/client/ca.crt"
	;;
start) for slot in $(slots "$@"); do start "$slot"; done ;;
crash) for slot in $(slots "$@"); do kill -KILL "$(<"$DIR/slot$slot.pid")" && rm "$DIR/slot$slot.pid"; done ;;
init)
	"$BIN/larch" init --certs "$SECRETS/${servers[0]}" --addr "$(addresses 7400)" --id-window "$ID_WINDOW" --timeout 2m
	admin config set history 0s # or every loader but the first would find keys, and record an event for each row
	# One shard among so many makes the ranges, and loads next to nothing. Small nodes need the pauses.
	for part in 16 4 2 1; do
		admin bench "${catalogue[@]}" --load-only --quiet --ranges $((RANGES / part)) --shards $((KEYS / 1000)) --lanes 1 >/dev/null
		sleep $part
	done
	;;
load)
	admin token create "$HOST" --role admin >"$DIR/token"
	# A loader writes to four ranges at a time, so it takes about one for each node to keep them all busy.
	each=$(((nodes + ${#generators[@]} - 1) / ${#generators[@]})) number=$(place "${generators[@]}") loaders=()
	rm -f "$DIR/ledger"
	for ((i = 0; i < each; i++)); do
		load $((number * each + i)) $((each * ${#generators[@]})) >"$RESULTS/load$i.log" 2>&1 &
		loaders+=($!)
	done
	for loader in "${loaders[@]}"; do
		wait "$loader" || { echo "rows are missing, so offer no traffic: see $RESULTS/load*.log" >&2 && exit 1; }
	done
	;;
open) admin config set history "$HISTORY" && admin status --wait 2m ;;
shop) shard --reuse --clients "$CLIENTS" --start-at "$2" --json "${@:3}" >"$RESULTS/$1.json" 2>"$RESULTS/$1.log" ;;
floor-node)
	IFS=, read -ra all <<<"$(addresses 7500)"
	for slot in $(slots); do
		id=$(HOST=$HOST:$((7500 + 10 * slot)) place "${all[@]}")
		timeout "$1" "$BIN/floor" node --nodes "$(addresses 7500)" --id "$id" --dir "$DIR" >>"$RESULTS/floor.log" 2>&1 &
	done
	;;
floor)
	shares=${#generators[@]}
	"$BIN/floor" load --nodes "$(addresses 7500)" --rate $(($2 / shares)) --clients $(((CLIENTS + shares - 1) / shares)) |
		tee -a "$RESULTS/$1.log"
	;;
usage)
	{ counters && sleep "$1" && counters; } | xargs | awk -v s="$1" '{
		printf "cores: %.2f busy, %.2f stolen, %.2f Larch; ", ($6 - $1) / s / 100, ($7 - $2) / s / 100, ($8 - $3) / s / 100
		printf "packets/s: %d in, %d out; ", ($9 - $4) / s, ($10 - $5) / s }'
	df -h --output=used,avail "$DIR" | awk 'END { print "disk: " $1 " used, " $2 " free" }'
	;;
larch) admin "$@" ;;
*) echo "unknown step $step: the steps are at the top of $0" >&2 && exit 2 ;;
esac
