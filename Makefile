# A compiler or clang-tidy process needs up to 2 GiB, so memory limits the job count as cores do.
export JOBS ?= $(shell awk -v cores=$$(nproc) '/MemAvailable/ { jobs = int($$2 / 2^21) + 1; \
  print jobs < cores ? jobs : cores }' /proc/meminfo)
# release, asan or tsan
export PRESET ?= release

.PHONY: build configure run test lint

build: configure
	cmake --build build/$(PRESET) -j $(JOBS) --target wakedb

configure:
	scripts/install-dependencies build
	cmake --preset $(PRESET) --log-level=WARNING

run: build
	build/$(PRESET)/wakedb dev

test: configure
	scripts/install-dependencies test
	cmake --build build/$(PRESET) -j $(JOBS)
	npm run build
	ctest --test-dir build/$(PRESET) -j $(JOBS) --output-on-failure --no-tests=error
	npm test

lint: configure
	scripts/install-dependencies lint
	scripts/lint
	npm run lint
