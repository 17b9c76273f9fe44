#!/bin/sh
# Usage: make-backup.sh LARCH N. Makes backup-formatN.tar.gz in the current folder, given the release with format N.
set -eu
larch=$1 work=$(mktemp -d)
export LARCH_ADDR=127.0.0.1:7400
send() { redis-cli -p 7401 "$@"; }
"$larch" dev --dir "$work/cluster" --nodes 1 --memory 2GiB --base-port 7400 & cluster=$!
trap 'kill $cluster; wait; rm -r "$work"' EXIT
sleep 5
send STOCK.ADD a/milk 10 first
send STOCK.ADD z/tea 10 first
send STOCK.RESERVE a/milk paid 2 86400000
"$larch" backup "$work/backup"
"$larch" split m
send CART.RESERVE basket 1 86400000 a/milk 1 z/tea 1
# These make the next stretch long enough to have a file.
head -c 500000 /dev/zero | send -x -r 40 SET filler >/dev/null
send DEL filler
sleep 3
date -u +%FT%T.%3NZ >"$work/before-mistake"
"$larch" backup "$work/backup" --follow & follower=$!
sleep 4
send STOCK.ADD z/tea 90 mistake
sleep 5
kill $follower
wait $follower
tar -czf "backup-format$2.tar.gz" --owner 0 --group 0 -C "$work" backup before-mistake
