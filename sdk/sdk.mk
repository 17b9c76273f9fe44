# The client packages for Python and TypeScript. The top Makefile includes this file, and the paths are from there.

.PHONY: sdk-tools sdk-packages lint-sdk test-sdk dist-sdk bench-sdk

# Each of these is empty if sdk/tools.sh could not set its language up. They are read when a recipe begins.
SDK_PYTHON = $(shell cat out/sdk/python-path 2>/dev/null)
SDK_NODE_BIN = $(shell test -f sdk/typescript/node_modules/.installed && echo sdk/typescript/node_modules/.bin)
SDK_GO_TEST = $(GO) test -tags sdk -count 1 -timeout 20m -v ./sdk/test

sdk-tools:
	@sdk/tools.sh

# Each package is built from a copy, which gains the licence and leaves nothing behind in the source.
sdk-packages: sdk-tools
	rm -rf out/sdk/stage out/sdk/packages
	mkdir -p out/sdk/stage/python out/sdk/stage/typescript out/sdk/packages
	@set -e; [ -n "$(SDK_PYTHON)" ] || exit 0; set -x; \
		cp -R LICENSE sdk/python/README.md sdk/python/pyproject.toml sdk/python/src out/sdk/stage/python; \
		"$(SDK_PYTHON)" -m pip wheel -q --no-index --no-deps --no-build-isolation -w out/sdk/packages out/sdk/stage/python
	@set -e; [ -n "$(SDK_NODE_BIN)" ] || exit 0; set -x; \
		cp LICENSE sdk/typescript/README.md sdk/typescript/package.json out/sdk/stage/typescript; \
		$(SDK_NODE_BIN)/tsc -p sdk/typescript --outDir out/sdk/stage/typescript/dist; \
		npm pack --silent --ignore-scripts --pack-destination out/sdk/packages ./out/sdk/stage/typescript

lint-sdk: sdk-tools ## ruff on all Python, ESLint on the TypeScript package and the examples, and strict mypy and tsc
	$(GO) vet -tags sdk ./sdk/...
	$(GO) tool staticcheck -tags sdk ./sdk/...
	@set -e; [ -n "$(SDK_PYTHON)" ] || { echo "SKIPPED, for want of Python's tools: ruff, mypy"; exit 0; }; set -x; \
		"$(SDK_PYTHON)" -m ruff check .; \
		"$(SDK_PYTHON)" -m ruff format --check sdk examples; \
		"$(SDK_PYTHON)" -m mypy --strict --cache-dir out/sdk/mypy sdk/python/src sdk/python/tests examples/python compare/*.py
	@set -e; [ -n "$(SDK_NODE_BIN)" ] || { echo "SKIPPED, for want of Node.js and npm: ESLint, tsc"; exit 0; }; set -x; \
		$(SDK_NODE_BIN)/eslint -c sdk/typescript/eslint.config.js sdk/typescript examples/node; \
		$(SDK_NODE_BIN)/tsc -p sdk/typescript --noEmit

# The tests install what was built, outside the checkout. Their verbose output names each one that is skipped.
test-sdk: sdk-packages ## Test the client packages and the examples, against real clusters and scripted nodes
	$(SDK_GO_TEST)

# A release is whole, so this fails where a package cannot be built, installed and run.
dist-sdk:
	SDK_REQUIRED=1 $(MAKE) sdk-packages
	SDK_REQUIRED=1 $(SDK_GO_TEST) -run TestTheCheckoutExamples

bench-sdk: sdk-packages ## Time each client package beside its bare library; see docs/clients.md
	$(SDK_GO_TEST) -run '^$$' -bench . -benchtime 1x
