# `make test` is the quick check, and needs only Go. `make test-all` is the rest. Its tests
# that drive another program (redis-cli, Envoy, promtool, Chromium) skip when that is missing.
# .ci/run installs them all, and runs both. See docs/internals/testing.md.

VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo devel)
BINARY = bin/tallyhouse
CORES = $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)

.PHONY: build release test-release build-hooks test lint unit test-all lint-modules lint-systems lint-languages tools sim sim-strict sim-hostile sim-losses sim-scripts sim-tenants sim-followers sim-members sim-splits sim-accounts mutants fuzz faults faults-long faults-brief faults-threads faults-hostile faults-scripts faults-fronts faults-shares faults-storms storms-known interfaces faults-upgrade faults-power rehearsal rehearsal-zones faults-starts faults-upkeep faults-sizes faults-large outside soak storms main-job p99 benchmarks compare kubernetes spec spec-quick clean

# One static binary, compiled with the help of a profile (scripts/profile). That
# is not named default.pgo, so that plain builds and tests stay quick.
build:
	CGO_ENABLED=0 go build -trimpath -pgo=cmd/tallyhouse/cpu.pgo -ldflags '-X main.version=$(VERSION)' -o $(BINARY) ./cmd/tallyhouse

# Archives, Debian packages and checksums, in out/: make release VERSION=0.2.0
release:
	@scripts/release $(VERSION)

# The one that deploy/release_test.go tries.
test-release: build
	@ARCHES=$$(go env GOARCH) scripts/release 0.0.0-test

# The binary with the flags that fault tests need.
build-hooks:
	CGO_ENABLED=0 go build -trimpath -pgo=cmd/tallyhouse/cpu.pgo -tags testhooks -ldflags '-X main.version=$(VERSION)' -o bin/tallyhouse-hooks ./cmd/tallyhouse

test: lint unit

# Without cgo, these two need no C compiler.
lint:
	CGO_ENABLED=0 scripts/lint

# Under -short, rapid cuts its cases to a fifth and their steps to half. These give its usual 100 and 30,
# which some tests need. With one seed, a commit always gets the same verdict.
# Many packages start clusters of real processes, so each gets four cores.
unit:
	@CGO_ENABLED=0 RAPID_CHECKS=500 RAPID_STEPS=60 RAPID_SEED=$${RAPID_SEED:-1} \
		go test -short -vet=off -timeout 15m -p $$((($(CORES) + 3) / 4)) $(if $(CI),-count 1) ./...

# Every test under the race detector, the simulator, the planted bugs, and the other linters.
# For a part, name it: make test-all ARGS='-run Split test/groups', or ARGS=-failed
test-all: tools
	@go run ./internal/lab/suite $(ARGS)

lint-modules lint-systems lint-languages:
	CGO_ENABLED=0 scripts/lint $(@:lint-%=%)

# Envoy, h2spec, SeaweedFS, the Redis clients that the examples use, and the linters, into .tools.
tools:
	@examples/install.sh

# 10,000 simulated clusters, in about an hour of processor time.
# Flags go in ARGS: make sim ARGS='-seed 1234 -trace'
sim:
	go run ./internal/lab/sim/simulate -seeds 10000 $(ARGS)

# 2,500 more that begin in format 10, and as many that recover a cluster of format 7, 8 or 9.
sim-old:
	go run ./internal/lab/sim/simulate -old -seeds 2500 $(ARGS)
	go run ./internal/lab/sim/simulate -recovery -seeds 2500 $(ARGS)

# 5,000 in which every start is strict, as by default.
sim-strict:
	go run ./internal/lab/sim/simulate -strict -seeds 5000 $(ARGS)

# 1,200 more with hostile clients, thin links, changing bounds and failing syncs.
# Most hold a full store of real size, and take two seconds of processor time each.
sim-hostile:
	go run ./internal/lab/sim/simulate -hostile -seeds 1200 $(ARGS)
	go run ./internal/lab/sim/simulate -hostile -accounts -seeds 100 $(ARGS)

# 1,000 more with full stores, power cuts, and disks that are lost for good, in about ten minutes.
sim-losses:
	go run ./internal/lab/sim/simulate -losses -seeds 1000 $(ARGS)

# 5,000 more with scripts and hashes among the commands.
sim-scripts:
	go run ./internal/lab/sim/simulate -scripts -seeds 5000 $(ARGS)
	go run ./internal/lab/sim/simulate -watches -seeds 2000 $(ARGS)

# 100 in which tenants take their shares of a full store, and 100 in which commands are stranded beside a full share.
sim-tenants:
	go run ./internal/lab/sim/simulate -tenants -seeds 100 $(ARGS)
	go run ./internal/lab/sim/simulate -claims -seeds 100 $(ARGS)

sim-members:
	go run ./internal/lab/sim/simulate -members -seeds 1000 $(ARGS)

sim-accounts:
	go run ./internal/lab/sim/simulate -accounts -seeds 1000 $(ARGS)

sim-splits:
	go run ./internal/lab/sim/simulate -splits -seeds 1000 $(ARGS)
	go run ./internal/lab/sim/simulate -plans -seeds 1000 $(ARGS)

sim-followers:
	go run ./internal/lab/sim/simulate -followers -seeds 2000 $(ARGS)

# A restarted replica and a wiped one rejoin at 300,000 commands a second, with the default bounds three quarters
# full of each kind of record in turn. It needs 16 cores, 14 GB of memory and 12 GB of disk.
rejoin:
	go test ./test/rejoin -count 1 -timeout 0 -v -bounds '' -rate 300000 -patience 10m $(ARGS)

# Plants each bug of internal/lab/mutants/bugs, and requires it to be caught.
# Flags go in ARGS: make mutants ARGS='-only quorum', or ARGS='-since HEAD~3'
mutants:
	go run ./internal/lab/mutants $(ARGS)

# Every fuzzer, for ten minutes on one core each. For less: make fuzz ARGS=30s
fuzz:
	@scripts/fuzz $(ARGS)

# Real clusters under load and faults, judged against docs/internals/promises.md; some
# hours on ten cores. As root it adds power cuts and slow and full disks.
# Flags go in ARGS: make faults-long ARGS='-clusters 1 -seed 7 -rounds 1'
faults: faults-long faults-brief faults-threads faults-hostile faults-scripts faults-fronts faults-shares faults-storms faults-upgrade faults-starts faults-upkeep faults-sizes faults-large

FAULTS = go test ./test/faults -run TestLong -count 1 -timeout 0 -v -long

faults-long:
	$(FAULTS) $(ARGS)

# A brief fault ends before timers and periodic writes have tidied up after it.
faults-brief:
	$(FAULTS) -hold 200ms -rate 6000 -seed 10000 -rounds 9 -volumes=false $(ARGS)
	$(FAULTS) -hold 50ms -rate 6000 -seed 20000 -rounds 9 $(ARGS)
	$(FAULTS) -hold 200ms -rate 6000 -seed 70000 -rounds 6 -scripts $(ARGS)

# The other rounds hold each process to two threads.
faults-threads:
	$(FAULTS) -default-threads -hold 500ms -seed 30000 -rounds 6 $(ARGS)

# Hostile clients in a full store, among all the other faults; one such client under
# the default bounds; and clocks that go back. Failing syncs need strace.
faults-hostile:
	$(FAULTS) -kind mixed -hold 500ms -rate 6000 -seed 40000 -rounds 6 $(ARGS)
	$(FAULTS) -kind calls -rate 6000 -seed 45000 -rounds 3 $(ARGS)
	$(FAULTS) -kind roomy -rate 6000 -seed 50000 -rounds 1 -volumes=false $(ARGS)
	$(FAULTS) -kind clocks -repeat 2 -rate 6000 -seed 60000 -rounds 6 $(ARGS)

# Scripts and hashes in the load, racing with plain commands at every process.
faults-scripts:
	$(FAULTS) -scripts -hold 300ms -rate 6000 -seed 70000 -rounds 3 $(ARGS)

# Every front end over TLS, with deadlines, transfers by script and WATCH; then backups in a full store.
faults-fronts:
	go test ./examples -run TestReportsOfUsageThroughARoundOfFaults -count 5 -v
	$(FAULTS) -books -tls -rate 6000 -seed 80000 -rounds 6 $(ARGS)
	$(FAULTS) -kind mixed -books -backups -hold 500ms -rate 4000 -seed 80100 -rounds 3 $(ARGS)

# Greedy and hostile tenants with shares of a full store.
faults-shares:
	$(FAULTS) -kind shares -books -hold 500ms -rate 4000 -seed 81000 -rounds 3 $(ARGS)

# Retry storms and loaders.
faults-storms:
	$(FAULTS) -kind storms -repeat 5 -hold 500ms -rate 2000 -seed 82000 -rounds 3 $(ARGS)

# All the other faults among two releases, during an activation, and after it.
faults-upgrade:
	$(FAULTS) -kind upgrade -books -tls -scripts -hold 300ms -rate 4000 -seed 83000 -rounds 3 $(ARGS)

# scripts/power-cuts on this machine, with file systems that lose what was not synced. It needs root, and takes that script's variables.
faults-power:
	go test ./test/powercuts -count 1 -v -timeout 0 -rounds 4 $(ARGS)

# The brief's run of scripts/machines in small, with namespaces for machines; three minutes. It needs root and jq, and takes that script's variables.
REHEARSE ?= skeleton:metered:bin/skeleton:3 held-off:metered:bin/nocleanup:5 mission:metered:$(BINARY):50 +cut:metered:$(BINARY):25 skeleton:metered:bin/skeleton:3
rehearsal: build
	CGO_ENABLED=0 go build -trimpath -pgo=cmd/tallyhouse/cpu.pgo -tags nocleanup -o bin/nocleanup ./cmd/tallyhouse
	CGO_ENABLED=0 go -C experiments/skeleton build -o ../../bin/skeleton .
	SCALE=$${SCALE:-0.02} BOUND=$${BOUND:-512} LOAD=$${LOAD:-8} READY=$${READY:-8} AUDIT=$${AUDIT:-5} SETTLE=$${SETTLE:-4} BEFORE=$${BEFORE:-5} DOWN=$${DOWN:-25} INTO=$${INTO:-0} AWAY=$${AWAY:-3} \
		SERVE=$${SERVE:---checkpoint-every 16MiB} BENCH=$${BENCH:---rate 20000 --connections 1000} go test ./test/machines -count 1 -v -timeout 0 -runs '$(REHEARSE)' $(ARGS)

# The same for groups with accounts, of which a zone is cut off.
HARDER = test/machines/harder.json:$(BINARY)
rehearsal-zones:
	SCALE=$${SCALE:-0.0001} BENCH=$${BENCH:---tagged --connections 150} LOAD=$${LOAD:-25} READY=$${READY:-12} SETTLE=$${SETTLE:-20} AUDIT=$${AUDIT:-25} \
		$(MAKE) rehearsal ARGS='-groups 2 -edges 3 $(ARGS)' \
		REHEARSE='skeleton:metered:bin/skeleton:3:1500 steady:$(HARDER):5:1500 +peak:$(HARDER):5 +zone:$(HARDER):30:1500'

# Kills, power cuts and old disks, under the default strict start.
faults-starts:
	$(FAULTS) -kind starts -repeat 3 -hold 300ms -rate 4000 -seed 86000 -rounds 3 $(ARGS)

# Rot under a running replica, brief freezes, strict cold starts, and changes of users and of the authority.
faults-upkeep:
	$(FAULTS) -kind upkeep -books -repeat 3 -hold 500ms -rate 6000 -seed 85000 -rounds 3 $(ARGS)

# Clusters of 1, 3 and 7, with hot limiters.
faults-sizes:
	go test ./test/faults -run TestSizes -count 1 -timeout 0 -v -long $(ARGS)

# The default bounds and 20 million keys. It needs 16 GiB of memory and 20 GiB of disk.
faults-large:
	$(FAULTS) -kind large -default-threads -clusters 1 -seed 84000 -rounds 1 $(ARGS)

# An independent check of docs/internals/promises.md: every episode of test/outside, and then the same with users
# and TLS. It takes 20 minutes, and five calm cores. Flags go in ARGS: make outside ARGS='-seed 7 -for 1h'
outside: build-hooks
	go run ./test/outside $(ARGS)
	go run ./test/outside -secure $(ARGS)
	go run ./test/outside -groups $(ARGS)

# An hour of key churn, checkpoints and faults, in which nothing may grow. It
# needs Linux and about three cores. Flags go in ARGS: make soak ARGS='-- --seconds 600'
soak: build
	rm -rf out/soak
	go run ./test/soak $(ARGS)

# Twenty-two retry storms of stock clients at 85% of the capacity, each of which must end within two seconds of its
# cause. It takes ten minutes, and needs Linux and 20 calm cores. For some: make storms ARGS='-only http'
storms: build
	go run ./test/storms $(ARGS)

# Times RESP, a script, HTTP, gRPC and the Go client, with and without TLS, and checks every answer; 80 s on a calm machine.
interfaces: build
	go run ./test/interfaces $(ARGS)

# What is still wrong at the limits, as tests that are expected to fail. It takes five minutes, and needs 32 calm cores.
storms-known:
	go test -tags calm -count 1 -v ./test/storms

# Fails unless p99 stays within twice the baseline's through a checkpoint and two catch-ups, at 300,000
# commands a second on 20 million keys. It takes three minutes, and needs a calm machine, redis-cli and curl.
p99: build
	scripts/scenario promise $(ARGS)

# The miss share, p99 and peak of calls, metered and norrland, beside the skeleton. It fails if one is much worse than
# in docs/benchmarks.md. It takes six minutes, and needs a calm 32-core machine, redis-cli, curl and jq.
main-job: build
	go run ./test/benchmarks $(ARGS) main-job

# Three runs of everything in docs/benchmarks.md, and then that page's tables and
# plots; 40 minutes on a calm 32-core machine. It needs redis-cli, curl and jq.
# For one step, name it: make benchmarks ARGS=measure, or ARGS=render
benchmarks: build
	go run ./test/benchmarks $(ARGS)

# Redis, etcd and Tallyhouse on one workload; about ten minutes on a quiet machine.
# Flags go in ARGS: make compare ARGS='-only tally,redis -runs 5'
compare: build
	cd experiments/compare && go run -mod=mod . $(ARGS)

# Builds deploy/kubernetes and checks it against the API's types. It is a module of
# its own, since those are large.
kubernetes:
	cd test/kubernetes && go test -count 1 .

# The protocol's models, searched exhaustively. These need Spin and a C compiler.
spec:
	@spec/check

spec-quick:
	@spec/check quick

clean:
	rm -rf bin out .tools
