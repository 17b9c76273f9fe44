#!/usr/bin/env bash
# One machine's part in a run of the shop on a fleet, with TLS and tokens. compare/README.md gives the order of a run.
# Run each step on all the machines that it is for, at the same time. Faults are the operator's to cause.
#
#   certs                      once, beforehand; then copy SECRETS to every machine
#   watch                      everywhere: record the machine's counters in the background, for fleet.py
#   start                      on servers: start the node
#   signal NAME                on servers: send it a signal, such as KILL, STOP or CONT
#   init                       on one machine: found the cluster
#   arrange [FLAGS...]         on one machine: make the ranges and the rules, with further flags of larch rule set
#   load                       on generators; run it again to load only the parts that failed
#   open                       on one machine, once all have loaded: turn the history on, and wait for the replicas
#   shop NAME TIME FLAGS...    on generators: offer traffic from a Unix time, with these flags of larch bench
#   close                      on generators: end that traffic early; its audit follows
#   floor-node SECONDS         on servers: run the floor's node for so long
#   floor NAME FLAGS...        on generators: offer the floor traffic, with these flags of floor load, for one generator
#   pairs TIME RATE COUNT      on generators: let Larch and the floor take turns at so many carts a second
#   across STORE...            on a generator: time carts and transfers of the first store, with a line in each other
#   remove SERVER              on one machine: remove a dead server's node, which rebuilds its replicas
#   glance                     on servers: print the node's commands a second, and the room on its disk
#   profile NAME               on servers: save five seconds of the node's CPU profile
#   larch ARGUMENTS...         anywhere: the command line, as an admin
#
#   begin PHASE STEP...        anywhere: run a step in the background, and record its times and its output
#   await PHASE SECONDS        there: wait for it. The status is the step's, or 75 if it has yet to end.
#   mark EVENT                 on one machine: record the time of a fault, or of its end
#   until TIME                 anywhere: wait for a Unix time
#   pack FOLDER                everywhere: put this machine's results into an archive there, for fleet_report.py
#
# SERVERS and GENERATORS list the machines' names, and HOST is this one's. Each third of SERVERS is a zone.
# Once a server has died, set DEAD to its name. A generator would otherwise wait half a second for each client.
# With three REGIONS, each third is a region and each server a zone. The stores and the generators then take the regions in turn.
set -euo pipefail
read -ra servers <<<"$SERVERS"
read -ra generators <<<"$GENERATORS"
read -ra regions <<<"${REGIONS:-}"
nodes=${#servers[@]} third=$((${#servers[@]} / 3))
# By default a server has its share of the whole shop on sixty.
: "${STORES:=$((nodes * 15))}" "${PRODUCTS:=40000000}" "${CATALOGUE:=larchmont}" "${MEMORY:=8GiB}" "${HISTORY:=1h}"
: "${BIN:=bin}" "${SECRETS:=out/secrets}" "${DIR:=/var/tmp/larch}" "${RESULTS:=out/fleet}" "${LISTEN:=0.0.0.0}"
# Every TOGETHER_EVERY-th store is kept together by a rule. Each other store begins as STORE_RANGES ordinary ranges.
: "${TOGETHER_EVERY:=1}" "${STORE_RANGES:=33}" "${CLIENTS:=$STORES}"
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

# addresses lists every live server's, given the port. Consecutive ones are in different thirds.
addresses() {
	local i
	for ((i = 0; i < nodes; i++)); do echo "${servers[i % 3 * third + i / 3]}:$1"; done |
		grep -vxF "${DEAD:-}:$1" | paste -sd,
}

# seeds lists three nodes, from the Nth on.
seeds() { echo "$(addresses 7400),$(addresses 7400)" | cut -d, -f$(($1 % nodes + 1))-$(($1 % nodes + 3)); }
LARCH_ADDR=$(seeds 0)
export LARCH_ADDR

admin() { LARCH_CERTS=$SECRETS/admin "$BIN/larch" "$@"; }
prefix() { printf '%s/store/%04d/\n' "$CATALOGUE" "$1"; }
catalogue=(--profile larchmont --catalogue "$CATALOGUE" --stores "$STORES" --keys $((STORES * PRODUCTS)))

# application replaces this shell by a command that has this machine's token.
application() {
	[[ -s $DIR/token ]] || admin token create "${HOST//./-}" --role admin >"$DIR/token" # for the nodes' status
	LARCH_CERTS=$SECRETS/client LARCH_TOKEN=$(<"$DIR/token") exec "$@"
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

# boundaries prints the first key of each range. A product's number is at least its index times the spacing.
boundaries() {
	local store range spacing=25000
	for ((store = 0; store < STORES; store++)); do
		prefix $store
		for ((range = 1; store % TOGETHER_EVERY > 0 && range < STORE_RANGES; range++)); do
			printf '%s/store/%04d/gtin/%013d\n' "$CATALOGUE" $store $((PRODUCTS * range / STORE_RANGES * spacing))
		done
	done
}

# await_even waits, for up to a minute, until no node has over a tenth more replicas than the mean.
await_even() {
	local deadline=$((SECONDS + 60))
	until admin status --json | jq -e '[.nodes[].replicas] | max <= 1.1 * add / length + 1' >/dev/null; do
		((SECONDS < deadline)) || { echo "the replicas are still uneven" && return; }
		sleep 1
	done
}

# Each store that is kept together has a rule of its own, so that it can have its own home. The balancer takes all empty
# ranges for equal, so those stores are spread first, each with the ordinary stores that follow it.
arrange() {
	local store home=()
	for ((store = 0; store < STORES; store += TOGETHER_EVERY)); do
		prefix $store
	done | admin split - --timeout 1m
	await_even
	for ((store = 0; store < STORES; store += TOGETHER_EVERY)); do
		((${#regions[@]} == 0)) || home=(--home "${regions[store % 3]}")
		admin rule set "$(prefix $store)" --together "${home[@]}" "$@" >/dev/null
	done
	boundaries | admin split - --timeout 1m
	admin status --wait 5m | tail -n +$((nodes + 4))
}

# A loader writes to four ranges at a time, so it takes about one for each node to keep them all busy. Each loads
# several parts in turn, so that a failure costs only one part.
load() {
	local loaders=$(((nodes + ${#generators[@]} - 1) / ${#generators[@]})) parts first
	parts=$((loaders * 4))
	first=$(($(place "${generators[@]}") * parts))
	rm -f "$DIR/$CATALOGUE.ledger"
	seq $first $((first + parts - 1)) | xargs -P $loaders -I {} "$0" load-part {} $((parts * ${#generators[@]})) ||
		{ echo "rows are missing, so offer no traffic before load has passed" >&2 && return 1; }
}

# A part that fails is tried again at once, since the whole fleet would wait for it at the end.
load-part() {
	local loaded=$DIR/$CATALOGUE-$1.loaded attempts
	for ((attempts = 0; attempts < 3; attempts++)); do
		[[ ! -e $loaded ]] || return 0
		admin bench "${catalogue[@]}" --load-only --ranges 1 --lanes 1 --addr "$(seeds "$1")" --interval 1m \
			--shard "$1" --shards "$2" 2>&1 | sed -u "s/^/part $1: /" && touch "$loaded"
	done
	[[ -e $loaded ]]
}

# If TOGETHER_EVERY divides the number of generators, each has stores of only one kind, and its report says which.
shop() {
	local number layout=together
	number=$(place "${generators[@]}")
	((number % TOGETHER_EVERY == 0)) || layout=ordinary
	((${#generators[@]} % TOGETHER_EVERY == 0)) || layout=mixed
	application "$BIN/larch" bench "${catalogue[@]}" --reuse --ledger "$DIR/$CATALOGUE.ledger" --id-window 24h --json \
		--addr "$(seeds $((3 * number)))" --shards ${#generators[@]} --shard "$number" --own-stores --note $layout \
		--start-at "$2" "${@:3}" >"$RESULTS/$1.json" &
	echo $! >"$DIR/shop.pid"
	wait $!
}

# Each pair takes 40 s, and the floor's trial lies in the gap between two of Larch's. A cart comes with 13.3 commands.
pairs() {
	local pair rates
	rates=$(for ((pair = 0; pair < $3; pair++)); do echo "$2"; done | paste -sd,)
	shop pairs "$1" --rate "$rates" --clients "$CLIENTS" --bind-clients --time-scale 20 --fill none \
		--warmup 8s --duration 10s --gap 22s &
	for ((pair = 0; pair < $3; pair++)); do
		sleep_until $(($1 + 40 * pair + 23))
		floor pairs --rate $(($2 * 40 / 3 / ${#generators[@]})) --clients 3 --warmup 2s --duration 10s || true
	done
	wait $!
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

remove() {
	admin node remove --timeout 10m \
		"$(admin status --json | jq --arg addr "$1:7400" '.nodes[] | select(.addr == $addr) | .id')"
}

# ask_node prints what this machine's node serves at a path.
ask_node() {
	local certs=$SECRETS/admin
	curl -sS --noproxy '*' --max-time 15 --cacert "$certs/ca.crt" --cert "$certs/admin.crt" --key "$certs/admin.key" \
		"https://$HOST:7402/$1"
}

glance() {
	{ ask_node metrics && sleep 2 && ask_node metrics; } | awk '
		/^larch_commands_total/ { commands += seen[$1]++ ? $2 : -$2 }
		/^larch_problem/ && $2 > 0 && seen[$1]++ { problems = problems " " $1 }
		{ last[$1] = $2 }
		END {
			printf "%d commands/s, leads %d of %d, %.1f GB free, %.1f GB resident%s\n", commands / 2,
				last["larch_leaders"], last["larch_replicas"], last["larch_disk_free_bytes"] / 1e9,
				last["process_resident_memory_bytes"] / 1e9, problems
		}'
}

mark() { echo "$EPOCHREALTIME $*" >>"$RESULTS/marks"; }
sleep_until() { while ((EPOCHSECONDS < $1)); do sleep 0.1; done; }

# run_phase puts the time before each line of a step's output.
run_phase() {
	local line status=0
	mark begin "$1"
	"$0" "${@:2}" 2>&1 | while IFS= read -r line; do echo "$EPOCHSECONDS $line"; done || status=$?
	mark end "$1"
	echo $status >"$DIR/$1.status"
}

await() {
	local deadline=$((SECONDS + $2))
	while [[ ! -s $DIR/$1.status ]] && ((SECONDS < deadline)); do sleep 0.2; done
	tail -n 3 "$RESULTS/$1.log" | cut -c -300
	[[ -s $DIR/$1.status ]] || return 75
	return "$(<"$DIR/$1.status")"
}

# The files may still grow, which tar reports with status 1.
pack() {
	mkdir -p "$1"
	{ tar -C "$RESULTS" --warning=no-file-changed -c . || (($? == 1)); } | xz >"$1/$HOST.tar.xz"
	du -k "$1/$HOST.tar.xz"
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
open) admin config set history "$HISTORY" && admin status --wait 5m ;;
floor-node)
	IFS=, read -ra all <<<"$(addresses 7500)"
	timeout "$1" "$BIN/floor" node --nodes "$(addresses 7500)" --id "$(HOST=$HOST:7500 place "${all[@]}")" --dir "$DIR" \
		>>"$RESULTS/floor.log" 2>&1 &
	;;
across)
	mapfile -t prefixes < <(for store; do prefix "$store"; done)
	application "$BIN/across" "${prefixes[@]}" | tee -a "$RESULTS/across.log"
	;;
close) kill "$(<"$DIR/shop.pid")" ;;
profile) ask_node 'debug/pprof/profile?seconds=5' >"$RESULTS/$1.pprof" ;;
begin)
	rm -f "$DIR/$1.status"
	run_phase "$@" >>"$RESULTS/$1.log" 2>&1 </dev/null &
	;;
mark) mark event "$@" ;;
until) sleep_until "$1" ;;
start | arrange | load | load-part | shop | floor | pairs | remove | glance | await | pack) "$step" "$@" ;;
larch) admin "$@" ;;
*) echo "unknown step $step: the steps are at the top of $0" >&2 && exit 2 ;;
esac
