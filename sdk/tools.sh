#!/bin/sh
# Finds or installs what the client packages are built and tested with. It writes only inside the checkout.
#
# A language whose tools cannot be had is left out, and its checks then say that they were skipped. With SDK_REQUIRED
# set, as in CI and for a release, that is an error.
set -eu
cd "$(dirname "$0")/.."
mkdir -p out/sdk

lacking() {
	echo "sdk: $1" >&2
	[ -z "${SDK_REQUIRED:-}" ] || exit 1
}

# use_python records an interpreter in out/sdk/python-path, if it has all the tools.
use_python() {
	"$1" - >out/sdk/python-path 2>/dev/null <<-'END' && return
		import sys, mypy, pip, redis, ruff, setuptools
		assert sys.version_info >= (3, 11)
		assert int(redis.__version__.split(".")[0]) >= 6 and int(setuptools.__version__.split(".")[0]) >= 77
		print(sys.executable)
	END
	rm -f out/sdk/python-path
	return 1
}

install_python() {
	rm -rf out/sdk/python
	if command -v micromamba >/dev/null; then
		micromamba create -y -q -p "$PWD/out/sdk/python" -c conda-forge --file sdk/python/conda-tools.txt
	else
		python3 -m venv out/sdk/python &&
			sed '/^python[=>]/d; s/^redis-py/redis/' sdk/python/conda-tools.txt >out/sdk/requirements.txt &&
			out/sdk/python/bin/python3 -m pip install -q --retries 1 -r out/sdk/requirements.txt
	fi
}

use_python python3 || use_python out/sdk/python/bin/python3 ||
	{ install_python && use_python out/sdk/python/bin/python3; } ||
	lacking "the Python package needs micromamba, or Python 3.11 with venv, and a registry for its tools"

# A copy of the lock file shows that npm has finished, and for which versions.
installed=sdk/typescript/node_modules/.installed
if ! node -e 'process.exit(parseInt(process.versions.node) >= 20 ? 0 : 1)' 2>/dev/null; then
	rm -f $installed
	lacking "the TypeScript package needs Node.js 20 or later"
elif ! cmp -s sdk/typescript/package-lock.json $installed; then
	rm -f $installed
	if npm ci --prefix sdk/typescript --no-audit --no-fund --fetch-retries 1; then
		cp sdk/typescript/package-lock.json $installed
	else
		lacking "the TypeScript package needs npm, and a registry for its tools"
	fi
fi
