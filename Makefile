# `make test` is the whole check, and `make quick` the part that finds most in a few minutes. Both
# install what they need. `make build` and `make demo` need only Go and a C compiler.

# How many `go test` processes run at once, so that no test with a clock is starved. journal/decisions/ci.md has the
# measurements behind these.
CORES := $(shell nproc)
for_each_eight_cores = $(shell echo $$(( ($(CORES) * $(1) + 7) / 8 )))
# Each of these runs two goroutines at a time.
PROCESSES ?= $(call for_each_eight_cores,6)
# Two queues of process tests have this many each. A process runs two clusters at a time, which take about 3 GB of disk, as each
# node reserves the start of its log. A node takes no replica unless 8 GB more are free, for the rest of that log and a margin.
FREE_GB   = $(shell df -BG --output=avail "$${TMPDIR:-/tmp}" | tr -dc 0-9)
CLUSTERS ?= $(shell printf '%s\n' $(call for_each_eight_cores,1) $$(( $(FREE_GB) < 14 ? 1 : ($(FREE_GB) - 8) / 6 )) | sort -n | head -1)

SOAK     ?= 30m
FUZZTIME ?= 30s

# The one build. Every go command below gets these tags, which choose SQLite's optional parts, and
# the Dockerfile and the process tests call `make build`.
TAGS   = sqlite_fts5,sqlite_math_functions,sqlite_dbstat,sqlite_preupdate_hook
BINARY = bin/flotilla
export GOFLAGS := $(shell go env GOFLAGS) -tags=$(TAGS)

# Where scripts/install-deps.sh puts a newer Node.js if the system's is too old.
export PATH := $(CURDIR)/bin/node/node_modules/.bin:$(PATH)

.PHONY: build release demo quick test deps compile lint in-process unit sim race cluster BUSY WAITING soak fuzz clean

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
	clients=$$(for language in go js python; do scripts/pack-client.sh $$language "$(DIST)" || exit; done) && \
		cd "$(DIST)" && sha256sum $(RELEASE) $$clients > $(RELEASE).sha256

demo: build
	"$(BINARY)" dev --demo

# The folders of all Go modules, and of all their packages that have tests.
folders    = $(patsubst %/,%,$(sort $(dir $(shell scripts/sources.sh '$(1)' | grep -v /testdata/))))
MODULES    = $(call folders,go.mod)
TESTED     = $(call folders,*_test.go)
IN_PROCESS = $(filter-out test/% internal/sim,$(TESTED))
in_modules = status=0; for module in $(MODULES); do (cd $$module && $(1)) || status=1; done; exit $$status

SLOW = ^($(shell grep ^Test scripts/slow-tests.txt | paste -sd '|'))$$

quick: deps
	@$(call in_modules,go vet ./...)
	@GOMAXPROCS=2 scripts/shard.sh $(PROCESSES) '-skip $(SLOW)' \
		$(addprefix quick:,$(filter-out %/simulation,$(IN_PROCESS)) test/layout)
	@GOMAXPROCS=2 scripts/shard.sh $(PROCESSES) '-skip $(SLOW) -takes 1 -seeds 100 -histories 5' quick:internal/sim:$(PROCESSES)

# Real nodes come last and alone, since beside the other tests they starve for seconds.
test:
	@rm -rf bin/reports
	@$(MAKE) --no-print-directory -j 2 deps compile
	@$(MAKE) --no-print-directory --keep-going -j 2 in-process lint; status=$$?; \
		$(MAKE) --no-print-directory cluster || status=$$?; scripts/report.sh; exit $$status

deps:
	scripts/install-deps.sh

# Otherwise each process would compile the same packages. The nodes are built with -trimpath.
compile:
	printf '%s\n' -race -trimpath -trimpath=false | xargs -P 3 -I {} go build {} ./...

# It depends on no clock, so it yields to the tests that do.
lint:
	@GOMAXPROCS=4 nice -n 10 scripts/lint.sh $(MODULES)

# Three lanes share one queue, with the longest first. A test that takes minutes is named, so that it waits for no other.
# A simulation has one goroutine, and would take a quarter of an hour to show no race. That of
# the control plane has many, but is too slow as well: give it -race by hand, with -run Faults.
LONG = internal/database:TestANewLeaderLoadsNothingOfABusyFirmsDay internal/backup/saver:TestRandomFaults \
	internal/database:TestNoAcceptedSchemaKeepsADatabaseFromOpening
QUEUE = $(addprefix sim:internal/sim:,TestPlantedBugsAreCaught:4 TestSeeds TestSeedsThatTrustDisks) \
	$(addprefix race:,internal/database/keys/spent:TestABusyFirmsDay $(LONG) internal/database/keys/spent \
		internal/database:6 internal/backup/saver:3 internal/pages:3 internal/migrate internal/raftlog:2 internal/sqlite:2) \
	sim:internal/sim:14 \
	$(addprefix unit:,$(LONG) internal/database:3 internal/backup/saver:2 internal/cluster/simulation:2 internal/pages internal/migrate) \
	$(addprefix race:,internal/multiraft/steady internal/replica/files internal/cluster/topology internal/api) \
	$(addprefix race:,$(filter-out %/simulation,$(IN_PROCESS))) $(addprefix unit:,$(IN_PROCESS))

in-process unit race sim:
	@GOMAXPROCS=2 scripts/shard.sh $(PROCESSES) '-timeout 20m' $(filter $(if $(filter in-process,$@),%,$@:%),$(QUEUE))

# Never cached: these depend on a binary and on packages that `go test` cannot see.
# Those that keep CPUs busy have a queue of their own, so that no two share a set of CPUs. The others mostly wait.
BUSY    = test/elastic:3 test/upgrade:2 test/faults:TestForgetfulNodeDoesNotVote test/faults:TestRestoredImage test/faults:8 \
	test/independent/record test/healing test/cli:3 test/drivers test/console test/bench
WAITING = test/clients test/independent:TestPromises test/independent:6 test/security:2 test/backup:8 test/large test/status \
	$(filter-out $(subst :, ,$(BUSY)),$(filter test/%,$(TESTED)))

cluster:
	@$(MAKE) --no-print-directory --keep-going -j $(call for_each_eight_cores,2) BUSY WAITING

BUSY WAITING:
	@scripts/shard.sh $(CLUSTERS) '-timeout 40m -parallel 2 -count 1' $(addprefix cluster:,$($@))

# Tests named *Soak* skip themselves unless FLOTILLA_SOAK says how long to run.
soak: deps fuzz
	$(call in_modules,FLOTILLA_SOAK=$(SOAK) go test -timeout 0 -count 1 -p 1 -run Soak ./...)

fuzz:
	scripts/fuzz.sh $(FUZZTIME)

clean:
	rm -rf bin
