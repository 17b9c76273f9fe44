#!/bin/sh
# Reboots machines in turn, or gives their nodes another binary in turn, and leaves no range unavailable. See docs/operations.md.
#
#   LARCH_CERTS=ann LARCH_ADDR=a.example.com:7400,b.example.com:7400 deploy/roll.sh a.example.com b.example.com c.example.com
#   LARCH_CERTS=ann LARCH_ADDR=... deploy/roll.sh --install ./larch a.example.com b.example.com c.example.com
#
# Name each machine by the host in its node's address. If ssh knows it by another name, write NODE=HOST, as in n4=d.example.com.
# A machine whose node is down is skipped. The roll ends with an error as soon as a step has taken longer than PATIENCE seconds.
set -eu
: "${PATIENCE:=1800}" "${HTTP_PORT:=7402}" "${INSTALL_PATH:=/usr/local/bin/larch}"

fail() { echo "roll.sh: $*" >&2; exit 1; }
remote() { ssh -o ConnectTimeout=5 "root@$host" "$@"; }
boot_id() { remote cat /proc/sys/kernel/random/boot_id; }
has_rebooted() { now=$(boot_id 2>/dev/null) && [ "$now" != "$before" ]; }

# rows_of NAME prints the lines of $nodes, which larch status has written, on the nodes with that id, address or host.
rows_of() {
	echo "$nodes" | awk -v name="$1" '$1 ~ /^n[0-9]+$/ {
		name = tolower(name); addr = host = tolower($2); sub(/:[0-9]+$/, "", host); gsub(/[][]/, "", host)
		if ($1 == name || $1 == "n" name || addr == name || host == name) print
	}'
}

# A node is reached by the host in its address, which its certificate names. Only ssh need know the other name.
advertised_host() { rows_of "$node" | awk '{ sub(/:[0-9]+$/, "", $2); print $2; exit }'; }

probe() {
	why=$(curl --fail --silent --show-error --output /dev/null --max-time 5 ${LARCH_CERTS:+--cacert "$LARCH_CERTS/ca.crt"} \
		"http${LARCH_CERTS:+s}://$advertised:$HTTP_PORT$1" 2>&1)
}

# await WHAT COMMAND... repeats a command until it succeeds.
await() {
	what=$1 why= deadline=$(($(date +%s) + PATIENCE))
	shift
	until "$@"; do
		[ "$(date +%s)" -lt "$deadline" ] || fail "$host is not $what after $PATIENCE s${why:+: $why}"
		sleep 1
	done
}

reboot_machine() {
	remote systemctl reboot || true # the connection may end first
	await rebooted has_rebooted     # until then it is the old process that answers
}

# The installed binary is replaced only by one that has arrived whole, and that runs on the machine.
install_binary() {
	remote install -m 755 /dev/stdin "$INSTALL_PATH.new" <"$binary"
	remote "$INSTALL_PATH.new" version || fail "$binary does not run on $host"
	remote mv "$INSTALL_PATH.new" "$INSTALL_PATH"
	remote systemctl restart larch
}

step=reboot_machine stepped=rebooted
if [ "${1:-}" = --install ]; then
	binary=${2:-} step=install_binary stepped="given the binary"
	[ -f "$binary" ] || fail "--install needs a larch binary"
	shift 2
fi
[ $# -gt 0 ] || fail "name the machines"
nodes=$(larch status)
for machine in "$@"; do
	[ -n "$(rows_of "${machine%%=*}")" ] ||
		fail "${machine%%=*} is no node of this cluster: give an id, address or host as larch status shows it"
done
skipped=
for machine in "$@"; do
	node=${machine%%=*} host=${machine#*=}
	advertised=$host
	[ "$node" = "$host" ] || advertised=$(advertised_host)
	if ! before=$(boot_id); then
		nodes=$(larch status)
		if rows_of "$node" | grep -qv ' DOWN ' || probe /healthz; then
			fail "the node on $host is running, but ssh cannot reach its machine"
		fi
		skipped="$skipped $host"
		continue
	fi
	# Beside a dead machine, this waits until the replicas that the two shared have been rebuilt elsewhere.
	larch node can-stop "$node" --wait "${PATIENCE}s"
	$step
	await ready probe /readyz
	echo "$host is back."
done
[ -z "$skipped" ] || echo "Down, and so not $stepped:$skipped"
[ $step = reboot_machine ] || echo "Once you will not go back, run larch upgrade finalize."
