#!/usr/bin/env bash
# Times larch verify on a cluster with many open carts across ranges, whose nodes are some way apart.
#
#   compare/audit.sh LARCH FOLDER
set -euo pipefail
: "${NODES:=9}" "${RANGES:=990}" "${CARTS_PER_SECOND:=1000}" "${ROUND_TRIP:=20ms}" "${MEMORY:=2GiB}"
larch=$(realpath "$1") folder=$2
mkdir "$folder"
trap '{ kill $(jobs -p); wait; } 2>/dev/null; rm -r "$folder"' EXIT
"$larch" dev --dir "$folder/dev" --nodes "$NODES" --regions a,b,c --round-trip "$ROUND_TRIP" --memory "$MEMORY" \
	--base-port 7400 -- --tune merge-after=0s &>"$folder/dev.log" &
export LARCH_ADDR=127.0.0.1:7400
until "$larch" status --wait 5s &>/dev/null; do ((SECONDS < 30)); sleep 0.5; done

# The generator opens as many carts as that rate keeps open, and is then killed before it can release them.
"$larch" bench --profile larchmont --keys $((RANGES * 2000)) --stores $((RANGES / 33)) --ranges "$RANGES" \
	--rate "$CARTS_PER_SECOND" --id-window 24h --fill holds --interval 1s &>"$folder/fill" &
until grep -q 'carts/s' "$folder/fill"; do kill -0 $!; sleep 0.2; done
{ kill -KILL $! && wait $!; } 2>/dev/null || true
sleep 3
began=$EPOCHREALTIME
"$larch" verify 2>&1 | tail -n 2
echo "verified in $(bc <<<"$EPOCHREALTIME - $began") s, after $SECONDS"
