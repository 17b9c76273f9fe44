#!/usr/bin/env bash
# One machine's part in a run of the shop on a fleet, with TLS and tokens. compare/README.md gives the order of a run.
# Run each step on all the machines that it is for, at the same time. Faults are the operator's to cause.
#
#   certs                      once, beforehand; then copy SECRETS to every machine
#   watch                      everywhere: record the machine's counters in the background, for fleet.py
#   start                      on servers: start the node
#   signal NAME                on servers: send it a signal, such as KILL, STOP or CONT
#   init                       on one machine: found the cluster
#   arrange [FLAGS...]         on one machine: give each store a range and a rule, with these further flags of larch rule set
#   load                       on generators; a third as many as the traffic needs will do
#   open                       on one machine, once all have loaded: turn the history on, and wait for the replicas
#   loosen N                   on one machine: take the rule from every Nth store
#   shop NAME TIME FLAGS...    on generators: offer traffic from a Unix time, with these flags of larch bench
#   floor-node SECONDS         on servers: run the floor's node for so long
#   floor NAME FLAGS...        on generators: offer the floor traffic, with these flags of floor load, which are for one generator
#   across STORE...            on a generator: time carts and transfers of the first store, with a line in each of the others
#   larch ARGUMENTS...         anywhere: the command line, as an admin
#
# SERVERS and GENERATORS list the machines' names, and HOST is this one's. Each third of SERVERS is a zone.
# With three REGIONS, each third is a region and each server a zone. The stores and the generators then take the regions in turn.
set -euo pipefail
read -ra servers <<<"$SERVERS"
read -ra generators <<<"$GENERATORS"
read -ra regions <<<"${REGIONS:-}"
nodes=${#servers[@]} third=$((${#servers[@]} / 3))
# By default a server has its share of the whole shop on sixty.
: "${STORES:=$((nodes * 15))}" "${PRODUCTS:=40000000}" "${CATALOGUE:=larchmont}" "${MEMORY:=8GiB}" "${HISTORY:=1h}"
: "${BIN:=bin}" "${SECRETS:=out/secrets}" "${DIR:=/var/tmp/larch}" "${RESULTS:=out/fleet}" "${LISTEN:=0.0.0.0}"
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

# addresses lists every server's, given the port. Consecutive ones are in different thirds.
addresses() {
	local i
	for ((i = 0; i < nodes; i++)); do echo "${servers[i % 3 * third + i / 3]}:$1"; done | paste -sd,
}

# seeds lists three nodes, from the Nth on.
seeds() { echo "$(addresses 7400),$(addresses 7400)" | cut -d, -f$(($1 % nodes + 1))-$(($1 % nodes + 3)); }
LARCH_ADDR=$(seeds 0)
export LARCH_ADDR

admin() { LARCH_CERTS=$SECRETS/admin "$BIN/larch" "$@"; }
prefix() { printf '%s/store/%04d/\n' "$CATALOGUE" "$1"; }
catalogue=(--profile larchmont --catalogue "$CATALOGUE" --stores "$STORES" --keys $((STORES * PRODUCTS)))

# application runs a command with this machine's token.
application() {
	[[ -s $DIR/token ]] || admin token create "$HOST" --role admin >"$DIR/token" # the report needs the nodes' status
	LARCH_CERTS=$SECRETS/client LARCH_TOKEN=$(<"$DIR/token") "$@"
}

start() {
	local machine where
	machine=$(place "${servers[@]}")
	where=(--zone "zone$((machine / third))")
	((${#regions[@]} == 0)) || where=(--region "${regions[machine / third]}" --zone "zone$((machine % third))")
	"$BIN/larch" start --data "$DIR/node" "${where[@]}" --memory "$MEMORY" --certs "$SECRETS/$HOST" --join "$LARCH_ADDR" \
		--advertise "$HOST:7400" --listen "$LISTEN:7400" --resp "$LISTEN:7401" --http "$LISTEN:7402" >>"$RESULTS/node.log" 2>&1 &
	echo $! >"$DIR/node.pid"
}

# Each store has a rule of its own, so that it can have its own home, or lose its rule alone.
arrange() {
	local store home=()
	for ((store = 0; store < STORES; store++)); do
		((${#regions[@]} == 0)) || home=(--home "${regions[store % 3]}")
		admin rule set "$(prefix $store)" --together "${home[@]}" "$@" >/dev/null
	done
	for ((store = 0; store < STORES; store++)); do prefix $store; done | admin split -
	admin status --wait 5m >/dev/null
}

# A loader writes to four ranges at a time, so it takes about one for each node to keep them all busy.
load() {
	local each=$(((nodes + ${#generators[@]} - 1) / ${#generators[@]})) first i loaders=()
	first=$(($(place "${generators[@]}") * each))
	rm -f "$DIR/$CATALOGUE.ledger"
	for ((i = first; i < first + each; i++)); do
		admin bench "${catalogue[@]}" --load-only --ranges 1 --lanes 1 --addr "$(seeds $i)" \
			--shard $i --shards $((each * ${#generators[@]})) >"$RESULTS/load-$CATALOGUE-$i.log" 2>&1 &
		loaders+=($!)
	done
	for i in "${loaders[@]}"; do
		wait "$i" || { echo "rows are missing, so offer no traffic: see $RESULTS/load-*.log" >&2 && return 1; }
	done
}

shop() {
	local number
	number=$(place "${generators[@]}")
	application "$BIN/larch" bench "${catalogue[@]}" --reuse --ledger "$DIR/$CATALOGUE.ledger" --id-window 24h --json \
		--addr "$(seeds $((3 * number)))" --shards ${#generators[@]} --shard "$number" --own-stores --start-at "$2" "${@:3}" \
		>"$RESULTS/$1.json" 2>"$RESULTS/$1.log"
}

# With regions, a generator of the floor calls only its own region's nodes, as the shop's callers do.
floor() {
	local to region
	to=$(addresses 7500)
	if ((${#regions[@]} > 0)); then
		region=$(($(place "${generators[@]}") % 3))
		to=$(printf '%s:7500\n' "${servers[@]:region*third:third}" | paste -sd,)
	fi
	"$BIN/floor" load --nodes "$to" --json "${@:2}" >>"$RESULTS/$1.floor"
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
watch)
	node=()
	! place "${servers[@]}" &>/dev/null || node=(--metrics "https://$HOST:7402/metrics" --certs "$SECRETS/admin")
	python3 "$(dirname "$0")/fleet.py" watch "$DIR" "${node[@]}" >>"$RESULTS/counters" 2>"$RESULTS/watch.log" &
	echo $! >"$DIR/watch.pid"
	;;
signal) kill -"$1" "$(<"$DIR/node.pid")" ;;
init)
	"$BIN/larch" init --certs "$SECRETS/${servers[0]}" --addr "$(addresses 7400)" --timeout 2m
	admin config set history 0s # or every loader but the first would find keys, and record an event for each row
	;;
open) admin config set history "$HISTORY" && admin status --wait 2m ;;
loosen) for ((store = 0; store < STORES; store += $1)); do admin rule remove "$(prefix $store)" &>/dev/null || echo "store $store kept a rule, or had none"; done ;;
floor-node)
	IFS=, read -ra all <<<"$(addresses 7500)"
	timeout "$1" "$BIN/floor" node --nodes "$(addresses 7500)" --id "$(HOST=$HOST:7500 place "${all[@]}")" --dir "$DIR" >>"$RESULTS/floor.log" 2>&1 &
	;;
across)
	mapfile -t prefixes < <(for store; do prefix "$store"; done)
	application "$BIN/across" "${prefixes[@]}" | tee -a "$RESULTS/across.log"
	;;
start | arrange | load | shop | floor) "$step" "$@" ;;
larch) admin "$@" ;;
*) echo "unknown step $step: the steps are at the top of $0" >&2 && exit 2 ;;
esac
