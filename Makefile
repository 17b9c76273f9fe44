# Go and make are all that these targets need, except that dist builds the client packages too; see docs/install.md.

GO ?= go

.PHONY: build build-next dist fuzz demo sim check test lint test-unit test-processes test-racing-nodes full-size mutants soak power-loss promises compare clean

build: ## Build bin/larch, one static binary
	CGO_ENABLED=0 $(GO) build -trimpath -o bin/larch ./cmd/larch

build-next: ## Build bin/larch-next, which stands in for the next release in tests of upgrades
	CGO_ENABLED=0 $(GO) build -tags nextformat -trimpath -o bin/larch-next ./cmd/larch

# Go takes the version from git: the commit's tag, or else its date and hash. VERSION=v0.1.0 overrides that.
DIST_BUILD = CGO_ENABLED=0 $(GO) build -trimpath -buildvcs=auto -ldflags '-X main.release=$(VERSION)'
VERSION =
ARCHES ?= amd64 arm64

# An archive has the committed source beside its binary, since the manual links to the examples, the journal and the code.
dist: ## Build the release archives for Linux, and their checksums, in out/dist; needs git and GNU tar
	rm -rf out/dist
	$(DIST_BUILD) -o out/dist/larch ./cmd/larch
	git archive -o out/dist/source.tar HEAD
	set -e; version=$$(out/dist/larch version | cut -d ' ' -f 2 | tr -d '()'); rm out/dist/larch; \
	for arch in $(ARCHES); do \
		name=larch-$$version-linux-$$arch; \
		GOOS=linux GOARCH=$$arch $(DIST_BUILD) -o out/dist/$$name/larch ./cmd/larch; \
		tar -x -f out/dist/source.tar -C out/dist/$$name; \
		tar -C out/dist --owner 0 --group 0 --mode u=rwX,go=rX --sort name -czf out/dist/$$name.tar.gz $$name; \
		rm -r out/dist/$$name; \
	done
	rm out/dist/source.tar
	cp out/sdk/packages/* out/dist
	cd out/dist && sha256sum *.tar.gz *.whl *.tgz > SHA256SUMS

demo: build ## Sell stock on a local cluster while ranges split and a node dies
	bin/larch demo

SEEDS ?= 1000
FROM ?= 1
SIM_BUILD = CGO_ENABLED=0 $(GO) build -tags invariants -trimpath -o bin/sim ./internal/harness/sim/cmd/sim

sim: ## Simulate SEEDS seeds starting at FROM, or replay one with its trace: make sim SEED=7
	$(SIM_BUILD)
	bin/sim $(if $(SEED),seed $(SEED),span --from $(FROM) --count $(SEEDS))

# The tests overlap as far as the cores allow: one of the four targets at a time for every
# eight cores, and one package of test-processes for every four, but at least two.
CORES ?= $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
TARGETS_AT_ONCE = $(shell echo $$(($(CORES) < 8 ? 1 : $(CORES) / 8)))
PACKAGES_AT_ONCE = $(shell echo $$(($(CORES) < 8 ? 2 : $(CORES) / 4)))

# These packages' tests take from 20 s to a minute each, so make check leaves them to make test.
SLOW_PACKAGES = internal/harness/bench|internal/harness/sim|internal/cluster/rebalancer|internal/statemachine/carts
CHECK_SEEDS ?= 8

check: lint ## The quick check, in about two minutes on four cores; see docs/testing.md
	$(GO) test -tags invariants -short $$($(GO) list ./... | grep -Ev '/($(SLOW_PACKAGES))$$')
	$(SIM_BUILD)
	seq $(CHECK_SEEDS) | xargs -P $(CORES) -I N sh -c 'bin/sim seed N >/dev/null || { echo "replay it: make sim SEED=N"; exit 1; }'
	$(GO) test -count 1 -run TestEverySaleCountsOnce ./internal/harness/e2e

test: ## Everything that must pass before a change lands
	$(MAKE) -j $(TARGETS_AT_ONCE) lint test-unit test-processes test-racing-nodes test-sdk

# compare/ is a module of its own, since it needs etcd's server. It is vetted once that has been downloaded.
lint: ## gofmt, vet and staticcheck
	@unformatted=$$($$($(GO) env GOROOT)/bin/gofmt -l .); \
		if [ -n "$$unformatted" ]; then echo "run gofmt -w on:" $$unformatted; exit 1; fi
	$(GO) vet ./...
	$(GO) vet -tags failpoints,invariants ./...
	$(GO) tool staticcheck ./...
	@if GOPROXY=off $(GO) -C compare list -deps go.etcd.io/etcd/server/v3/etcdmain github.com/jackc/pgx/v5 >/dev/null 2>&1; \
		then $(GO) -C compare vet ./...; \
		else echo "compare/ was not vetted: run 'go mod tidy' there first"; fi

test-unit: ## Tests that start no process, under the race detector
	$(GO) test -tags invariants -race -short -timeout 40m ./...

# A test's result depends on the binary that it builds, which Go's cache cannot see.
test-processes: ## Tests that -short leaves out: those on real processes above all
	$(GO) test -count 1 -p $(PACKAGES_AT_ONCE) -timeout 30m ./...

test-racing-nodes: ## Kills and splits under traffic, with the nodes themselves under the race detector
	GOFLAGS="$(GOFLAGS) -race -tags=invariants" $(GO) test -count 1 -run TestEverySaleCountsOnce ./internal/harness/e2e

full-size: ## The three failures that bite at scale, at that scale, on real processes; see docs/prior-art.md
	$(GO) test -tags failpoints -count 1 -timeout 2h -v ./internal/harness/fullsize

mutants: ## Put known bugs back one at a time, and require that the simulator catches each
	$(GO) run ./internal/harness/mutants $(MUTANTS)

FUZZTIME ?= 20s

fuzz: ## Run every fuzzer for FUZZTIME; the tests run only their seeds
	@set -e; for file in $$(grep -rl --include '*_test.go' '^func Fuzz' .); do \
		for name in $$(sed -n 's/^func \(Fuzz[A-Za-z0-9]*\).*/\1/p' $$file); do \
			echo $$name; $(GO) test $$(dirname $$file) -run '^$$' -fuzz "^$$name$$" -fuzztime $(FUZZTIME); \
		done; \
	done

soak: build build-next ## An hour of faults on real processes; see docs/testing.md
	rm -rf out/soak
	bin/larch chaos --dir out/soak --next-binary bin/larch-next --duration 1h --splits 1.3 --min-faults 500 --min-splits 2000 --min-snapshots 200

promises: build build-next ## As root: record clients under faults, and judge every promise; see audit/promises
	CGO_ENABLED=0 $(GO) build -trimpath -o bin/promises ./audit/promises
	bin/promises $(FLAGS)

power-loss: ## As root: real losses of unsynced data, on loop devices
	$(MAKE) promises FLAGS='--duration 0 --trials power-loss-on-one,power-loss-on-three $(FLAGS)'

ROUNDS ?= 1

# -mod=mod lets that module follow this one's dependencies.
compare: build ## Larch, the floor, Redis, etcd and PostgreSQL in turn, ROUNDS times; see compare/README.md
	cd compare && CGO_ENABLED=0 $(GO) build -mod=mod -trimpath -o ../bin/compare .
	cd compare && CGO_ENABLED=0 $(GO) build -mod=mod -trimpath -o ../bin/floor ./floor
	bin/compare --rounds $(ROUNDS) $(FLAGS)

clean: ## Remove what was built
	rm -rf bin out

# The client packages for Python and TypeScript. Their tools are installed before any test walks the tree.
include sdk/sdk.mk
test: sdk-tools
lint: lint-sdk
dist: dist-sdk
