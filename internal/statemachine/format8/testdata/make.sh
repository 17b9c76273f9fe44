#!/bin/sh
# Makes the files in this folder again, with build 950f4fe, the last to write format 8.
set -eu
here=$(cd "$(dirname "$0")" && pwd)
old=$(mktemp -d)
trap 'rm -rf "$old"' EXIT
git -C "$here/../../../.." archive 950f4fe | tar -x -C "$old"
cd "$old"
cp "$here/make_log_test.go" internal/statemachine/apply
OUT="$here/log.gz" go test ./internal/statemachine/apply -run TestMakeLog -count 1
go build -o larch ./cmd/larch
python3 "$here/make_folders.py" larch
