#!/bin/sh
# Reboots machines in turn, and leaves no range unavailable. See docs/operations.md.
#
#   LARCH_CERTS=ann LARCH_ADDR=a.example.com:7400 deploy/roll.sh a.example.com b.example.com c.example.com
set -eu

boot() { ssh -o ConnectTimeout=5 "root@$1" cat /proc/sys/kernel/random/boot_id; }

larch status --wait 5m
for host in "$@"; do
	before=$(boot "$host")
	ssh "root@$host" systemctl reboot || true # the connection may end first
	# Until the machine has gone down, it is the old process that answers.
	until now=$(boot "$host") && [ "$now" != "$before" ]; do sleep 1; done
	until curl --fail --silent --max-time 5 --cacert "$LARCH_CERTS/ca.crt" "https://$host:7402/readyz"; do sleep 1; done
	# A node that is cut off cannot tell that from a cluster that is starting, and passes /readyz after a while.
	larch status --wait 5m
done
