# A compiler or clang-tidy process needs up to 2 GiB, so memory limits the job count as cores do.
export JOBS ?= $(shell awk -v cores=$$(nproc) '/MemAvailable/ { jobs = int($$2 / 2^21) + 1; \
  print jobs < cores ? jobs : cores }' /proc/meminfo)
# release, asan or tsan
export PRESET ?= release
# Checkouts in different directories can then share cached objects.
export CCACHE_BASEDIR = $(CURDIR)
export CCACHE_NOHASHDIR = 1

.PHONY: build configure optimize run tarball package typescript ctest test releases test-slow \
  test-manual sanitize test-frameworks guest-header lint

build: configure
	cmake --build build/$(PRESET) -j $(JOBS) --target wakedb

configure:
	scripts/install-dependencies build
	cmake --preset $(PRESET) --log-level=WARNING

# Lays out the code of build/release/wakedb for a profile, which saves CPU time.
optimize: build
	scripts/install-dependencies optimize
	cmake --build build/$(PRESET) -j $(JOBS) --target wakedb-bench
	scripts/optimize-binary build/$(PRESET)

run: build
	build/$(PRESET)/wakedb dev

# WITH_BENCH=1 adds wakedb-bench.
tarball: optimize
	packaging/build-tarball build/$(PRESET) build/packages

package: tarball
	scripts/install-dependencies package
	cpack --config build/$(PRESET)/CPackConfig.cmake -B build/packages
	rm -r build/packages/_CPack_Packages
	npm pack $(addprefix --workspace ,$(wildcard clients/*)) --pack-destination build/packages

typescript:
	scripts/install-dependencies test
	npm run build

# These tests have one thread. Their fibers exhaust ThreadSanitizer's memory, take it minutes, or
# exceed their statement timeouts. database.WriteQueueTest has several threads.
CLUSTER_SIMULATIONS = cluster\.Membership|database\.[^W]
PART_SIMULATIONS = log\.TakeoverRaceTest|log\.StreamRecoveryTest|storage\.ModelTest|log\..*(LogRecovery|BulkCommit|LogCongestion)Test
FLEET_SIMULATIONS = store\.FleetTest|store\..*ToleratesTransientFaults|store\..*(SaturatedLink|SharedLink|TlsPause|TlsOverload)Test
SQL_SUITES = Runahead|Differential|OutlineAccuracy|ScratchFile|SqlitePageCache|Transaction|SandboxFuzz
SQL_WORKLOADS = sql\.([A-Za-z]*/)?($(SQL_SUITES))|sql\.SandboxTest\..*Slow|bench\.Schemas/
CTEST_FLAGS_tsan = -E '^($(CLUSTER_SIMULATIONS)|$(PART_SIMULATIONS)|$(FLEET_SIMULATIONS)|$(SQL_WORKLOADS))'

# `nice` keeps the compilers from delaying the tests of a concurrent stage of .ci/run.
ctest: configure typescript
	nice cmake --build build/$(PRESET) -j $(or $(BUILD_JOBS),$(JOBS))
	ctest --test-dir build/$(PRESET) -j $(JOBS) --output-on-failure --no-tests=error \
	  $(CTEST_FLAGS_$(PRESET)) $(LABEL:%=-L %) $(EXCLUDED_LABEL:%=-LE %)

# --ignore-scripts skips the hook that would rebuild the TypeScript while other tests use it.
test: ctest
	npm test --ignore-scripts

releases: configure
	nice scripts/build-releases

test-slow: build typescript releases
	npm run test:slow

# Not in .ci/run, because these scripts need an idle machine. JOBS=1 runs them one at a time.
test-manual: build typescript releases
	SUITE=manual JOBS=1 node --test --test-reporter=spec tests/regressions/slow.test.js

# Not in .ci/run, because the installation takes about 100 s and 1 GB.
test-frameworks: build typescript tests/frameworks/node_modules/.package-lock.json
	npm test --prefix tests/frameworks

tests/frameworks/node_modules/.package-lock.json: tests/frameworks/package-lock.json
	npm ci --prefix tests/frameworks --ignore-scripts --no-audit --no-fund

sanitize:
	$(MAKE) ctest PRESET=asan
	$(MAKE) ctest PRESET=tsan

# clang-tidy needs this generated header.
guest-header: configure
	cmake --build build/$(PRESET) -j $(JOBS) --target src/sandbox/guest/module.h

lint: guest-header typescript
	scripts/install-dependencies lint
	nice -n 19 scripts/lint
	npm run lint --ignore-scripts
