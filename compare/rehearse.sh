#!/usr/bin/env bash
# Rehearses the run of the whole shop on this machine, with its steps and its faults, and prints its report.
# Each "machine" is a network namespace, so this needs root. The machines share cores, so their times mean nothing.
#
#   compare/rehearse.sh FOLDER
#
# The variables below set its size. For the whole shop's 20,000 ranges, with the little traffic that five cores then
# allow, set STORES=900 PRODUCTS=6400 CLIENTS=180 RATE=2 MEMORY=2GiB.
set -euo pipefail
[[ ${REHEARSAL_IS_ISOLATED:-} ]] ||
	REHEARSAL_IS_ISOLATED=1 exec unshare --net --mount --pid --fork --mount-proc "$0" "$@"
: "${ZONE_SERVERS:=2}" "${STORES:=18}" "${PRODUCTS:=64000}" "${MEMORY:=1GiB}" "${RATE:=300}" "${STAGE_SECONDS:=15}"
: "${FILL_SECONDS:=20}" "${CLIENTS:=$STORES}"
here=$(dirname "$0") folder=$(realpath "$1")
mkdir "$folder"
mount -t tmpfs tmpfs /run
mount -t tmpfs tmpfs /dev/shm

SERVERS=$(seq -s ' ' -f '192.0.2.%g' 1 $((3 * ZONE_SERVERS))) GENERATORS=$(seq -s ' ' -f '192.0.2.%g' 201 203)
export SERVERS GENERATORS CLIENTS STORES PRODUCTS MEMORY TOGETHER_EVERY=3 HISTORY=5m SECRETS=$folder/secrets
operator=${GENERATORS%% *} victim=${SERVERS##* }
last_zone=$(cut -d ' ' -f $((2 * ZONE_SERVERS + 1))- <<<"$SERVERS")

# The last zone has a bridge of its own, and one link to the others.
ip link add rest up type bridge
ip link add zone up type bridge
ip link add uplink type veth peer downlink
ip link set uplink master rest up
ip link set downlink master zone up
for host in $SERVERS $GENERATORS; do
	bridge=rest
	[[ " $last_zone " != *" $host "* ]] || bridge=zone
	ip netns add "$host"
	ip link add "to${host##*.}" up master $bridge type veth peer eth0 netns "$host"
	ip -n "$host" address add "$host/24" dev eth0
	ip -n "$host" link set eth0 up
	ip -n "$host" link set lo up
done

# on runs a step on some machines at once, and fails if it fails on any.
on() {
	local host running=()
	echo "== $SECONDS s: ${*:2}"
	for host in $1; do
		HOST=$host DIR=$folder/$host/data RESULTS=$folder/$host/results \
			ip netns exec "$host" "$here/fleet.sh" "${@:2}" &
		running+=($!)
	done
	for host in "${running[@]}"; do wait "$host"; done
}

phase() {
	on "$1" begin "${@:2}"
	on "$1" await "$2" 900
}

on "$operator" certs
on "$SERVERS $GENERATORS" watch
on "$SERVERS" start
on "$operator" init
phase "$operator" arrange arrange
phase "$GENERATORS" load load
phase "$operator" open open

opening=$((EPOCHSECONDS + FILL_SECONDS + 5))
on "$GENERATORS" begin trade shop trade $((opening - 5)) --rate "$RATE" --clients "$CLIENTS" --bind-clients \
	--retry-for 2s --warmup 5s --duration $((7 * STAGE_SECONDS))s --fault sale --fault-for "${STAGE_SECONDS}s"
on "$operator" until $((opening + 2 * STAGE_SECONDS - 8))
on "$victim" profile calm
on "$last_zone" glance
on "$operator" mark "a machine dies"
ip link set "to${victim##*.}" down
on "$victim" signal KILL
on "$operator" until $((opening + 3 * STAGE_SECONDS))
on "$operator" begin rebuild remove "$victim"
on "$operator" until $((opening + 5 * STAGE_SECONDS))
on "$operator" mark "a zone is cut off"
ip link set uplink down
on "$operator" until $((opening + 6 * STAGE_SECONDS))
ip link set uplink up
on "$operator" begin catch-up larch status --wait 5m
on "$operator" await rebuild 900
on "$operator" await catch-up 900
on "$GENERATORS" await trade 900

phase "$operator" verify larch verify --timeout 2m
export DEAD=$victim
on "${SERVERS% *}" floor-node 60
phase "$GENERATORS" pairs pairs $((EPOCHSECONDS + 10)) "$RATE" 1
phase "$GENERATORS" ramp shop ramp $((EPOCHSECONDS + 10)) --rate "$RATE,$((2 * RATE))" --clients "$CLIENTS" \
	--bind-clients --retry-for 2s --time-scale 20 --fill none --warmup 4s --duration 6s
on "$SERVERS $GENERATORS" pack "$folder/archives"
"$here/fleet_report.py" "$folder/archives" "$folder/results" --larch "${BIN:-bin}/larch"
