# `make test` is the whole check, and `make quick` the part that finds most in a few minutes. Both
# install what they need. `make build` and `make demo` need only Go and a C compiler.

CORES := $(shell nproc)
# With cores to spare, the checks that start no cluster run side by side.
SIDE_BY_SIDE ?= $(shell echo $$(( $(CORES) < 16 ? 1 : 5 )))
# The tests of sim, database and saver run one after another, so several processes share them out.
SIM_SHARDS  ?= $(shell echo $$(( ($(CORES) + 1) / 2 )))
RACE_SHARDS ?= $(shell echo $$(( ($(CORES) + 7) / 8 )))

# The tests under test/ start whole clusters, so they get about eight cores to a package.
CLUSTERS ?= $(shell echo $$(( ($(CORES) + 7) / 8 )))
# Each node reserves up to 320 MB for its log, so the disk bounds a package's tests at once.
AT_ONCE  ?= $(shell echo $$(( $(CORES) < 4 ? $(CORES) : 4 )))
SOAK     ?= 30m
FUZZTIME ?= 30s

# The one build. Every go command below gets these tags, which choose SQLite's optional parts, and
# the Dockerfile and the process tests call `make build`.
TAGS   = sqlite_fts5,sqlite_math_functions,sqlite_dbstat,sqlite_preupdate_hook
BINARY = bin/flotilla
export GOFLAGS := $(shell go env GOFLAGS) -tags=$(TAGS)

# Where scripts/install-deps.sh puts a newer Node.js if the system's is too old.
export PATH := $(CURDIR)/bin/node/node_modules/.bin:$(PATH)

.PHONY: build release demo quick test deps lint unit sim race race-database race-saver cluster soak fuzz clean

build:
	go build -trimpath -o "$(BINARY)" ./cmd/flotilla

# The same SQLite as in `make build`, with the C library linked in. That library resolves names by
# loading others, so Go's resolver takes its place. The linker warns of dlopen, which only SQLite's
# load_extension would call, and that is forbidden. See journal/decisions/release-build.md.
VERSION = $(shell sed -n 's/^const release = "\(.*\)"/\1/p' internal/format/build.go)
RELEASE = flotilla-$(VERSION)-linux-$(shell go env GOARCH)
DIST    = bin/release

release:
	go build -trimpath -tags $(TAGS),netgo,osusergo -ldflags '-linkmode=external -extldflags=-static' \
		-o "$(DIST)/$(RELEASE)" ./cmd/flotilla
	cd "$(DIST)" && sha256sum $(RELEASE) > $(RELEASE).sha256

demo: build
	"$(BINARY)" dev --demo

SLOW = ^($(shell grep ^Test scripts/slow-tests.txt | paste -sd '|'))$$

quick: deps
	go vet ./...
	@go test -skip '$(SLOW)' $$(go list ./... | grep -v -e /test/ -e /sim$$ -e /simulation$$)
	@scripts/shard.sh $(CORES) ./internal/sim -skip '$(SLOW)' -takes 1 -seeds 100 -histories 5
	go test ./test/layout

test: deps
	$(MAKE) -j $(SIDE_BY_SIDE) --output-sync=target lint unit sim race-database race-saver race
	$(MAKE) cluster

deps:
	scripts/install-deps.sh

lint:
	@files=$$(gofmt -l $$(go list -f '{{.Dir}}' ./...) | sort -u); \
		test -z "$$files" || { echo "gofmt would change:"; echo "$$files"; exit 1; }
	go mod tidy -diff
	go vet ./...
	go tool staticcheck ./...
	go test -count 1 ./test/layout
	@if curl -fsS -m 5 -o /dev/null https://vuln.go.dev/index/db.json 2>/dev/null; \
		then go tool govulncheck ./...; \
		else echo "govulncheck SKIPPED: its database cannot be reached"; fi

unit:
	go test -timeout 20m $$(go list ./... | grep -v -e /test/ -e /sim$$)

# It depends on no clock, so it yields to the tests that do.
sim:
	nice -n 19 scripts/shard.sh $(SIM_SHARDS) ./internal/sim -timeout 40m

# A simulation has one goroutine, and would take a quarter of an hour to show no race. That of
# the control plane has many, but is too slow as well: give it -race by hand, with -run Faults.
race:
	go test -timeout 30m -race $$(go list ./cmd/... ./internal/... | grep -v -e /sim$$ -e /simulation$$ -e /database$$ -e /saver$$)

race-database:
	scripts/shard.sh $(RACE_SHARDS) ./internal/database -timeout 30m -race

race-saver:
	scripts/shard.sh $(RACE_SHARDS) ./internal/backup/saver -timeout 30m -race

# Never cached: these depend on a binary and on packages that `go test` cannot see. The two longest start first.
cluster:
	go test -timeout 40m -count 1 -p $(CLUSTERS) -parallel $(AT_ONCE) ./test/independent ./test/faults ./test/...

# Tests named *Soak* skip themselves unless FLOTILLA_SOAK says how long to run.
soak: deps fuzz
	FLOTILLA_SOAK=$(SOAK) go test -timeout 0 -count 1 -p 1 -run Soak ./...

fuzz:
	scripts/fuzz.sh $(FUZZTIME)

clean:
	rm -rf bin
