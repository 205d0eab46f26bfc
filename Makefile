PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed
# A test keeps about one core busy. In .ci/run, the other jobs use the other half of 32 cores.
MAX_TEST_WORKERS ?= 16
# Otherwise pytest counts the cores of the machine, even those that this process may not use.
export PYTEST_XDIST_AUTO_NUM_WORKERS ?= $(shell nproc)
PYTEST := pytest -n auto --dist worksteal --durations 5

EXTRAS_BIN := .venv-extras/bin
EXTRAS_INSTALLED := .venv-extras/.installed
# The release from which a rolling upgrade works: 0.6.0.
PREVIOUS_COMMIT := ba731284
PREVIOUS_INSTALLED := .venv-previous/.installed
NODE_INSTALLED := examples/node-client/node_modules/.package-lock.json
# The tests that use the libraries most. The others would double the time of .ci/run.
LOWEST_TESTS ?= tests/cli tests/cluster/test_dashboard.py tests/cluster/test_enrollment.py \
	tests/cluster/test_monitoring.py tests/index tests/sources tests/transport \
	tests/aggregation/test_tensors.py tests/tagging/test_suites.py
LATEST_TESTS ?= tests/integrations/test_adapter_matrix.py tests/integrations/test_documentation.py \
	tests/integrations/test_huggingface.py tests/integrations/test_lightning.py tests/integrations/test_trl.py tests/sources
NEWEST_PYTHON ?= python3.14
# Newer versions of Python change which file system errors are raised, and how child processes start.
NEWEST_TESTS ?= tests/runtime tests/raft/test_log.py tests/raft/test_reopening.py tests/raft/test_snapshots.py \
	tests/raft/test_storage.py tests/ledger/test_database_errors.py tests/ledger/test_segments.py \
	tests/store/test_blob_files.py tests/store/test_read_errors.py tests/client/test_stopping.py \
	tests/passages/test_splitting.py

.PHONY: benchmark demo mutation test test-core test-extras test-independent test-independent-sum test-independent-mean \
	test-independent-passages test-latest test-lowest test-newest test-upgrade lint environment extra-environments

demo: $(INSTALLED)
	$(BIN)/bodega demo

benchmark: $(INSTALLED)
	$(BIN)/python benchmarks/peers/whole_job.py

test: lint test-core

test-core: $(INSTALLED)
	$(BIN)/$(PYTEST) --maxprocesses $(MAX_TEST_WORKERS)

mutation: $(INSTALLED)
	$(BIN)/python -m tests.mutation.run $(MUTANTS)

# Real processes under faults, checked by benchmarks/independent_check. A failed run stays in build/.
test-independent: test-independent-sum test-independent-mean
test-independent-sum: SEED_AND_SECONDS := 6 80
test-independent-mean: SEED_AND_SECONDS := 10 70
test-independent-sum test-independent-mean: export PATH := $(CURDIR)/$(BIN):$(PATH)
test-independent-sum test-independent-mean: test-independent-%: $(INSTALLED)
	rm -rf build/independent-check/$*
	benchmarks/independent_check/run_on_one_host.sh build/independent-check/$* $* $(SEED_AND_SECONDS)
	$(BIN)/python benchmarks/independent_check/check_mutations.py build/independent-check/$*/run
	rm -rf build/independent-check/$*

test-independent-passages: export PATH := $(CURDIR)/$(BIN):$(PATH)
test-independent-passages: $(INSTALLED)
	rm -rf build/independent-check/passages
	GRANULARITY=passage benchmarks/independent_check/run_on_one_host.sh build/independent-check/passages sum 1 100
	rm -rf build/independent-check/passages

# Rolling upgrades from the previous release, which is built from this repository's history.
test-upgrade: $(INSTALLED) $(PREVIOUS_INSTALLED)
	BODEGA_PREVIOUS_PYTHON=$(CURDIR)/.venv-previous/bin/python $(BIN)/$(PYTEST) --maxprocesses 2 tests/upgrade

# PyTorch, Hugging Face, Flower and the Node.js client. Flower pins other versions of our dependencies.
test-extras: $(EXTRAS_INSTALLED) $(NODE_INSTALLED)
	$(EXTRAS_BIN)/mypy --cache-dir .venv-extras/mypy-cache src/bodega/integrations
	BODEGA_REQUIRE_EXTRAS=1 $(EXTRAS_BIN)/$(PYTEST) --maxprocesses 10 tests/integrations

# The wheel, installed without a compiler and with the lowest versions that pyproject.toml allows.
test-lowest: $(INSTALLED)
	rm -rf .venv-lowest
	$(PYTHON) -m venv .venv-lowest
	$(BIN)/pip wheel --quiet --disable-pip-version-check --no-deps --wheel-dir .venv-lowest .
	$(BIN)/python .ci/print_lowest_versions.py > .venv-lowest/constraints.txt
	.venv-lowest/bin/pip install --quiet --disable-pip-version-check --only-binary :all: \
		-c .venv-lowest/constraints.txt .venv-lowest/*.whl $$(grep -E '^(pytest|hypothesis|rbcl|zstandard)' requirements-dev.txt)
	cd .venv-lowest && bin/bodega demo
	.venv-lowest/bin/$(PYTEST) --maxprocesses 2 $(LOWEST_TESTS)

# The storage and signal tests on the newest supported Python.
test-newest:
	$(NEWEST_PYTHON) -m venv --clear .venv-newest
	.venv-newest/bin/pip install --quiet --disable-pip-version-check --only-binary :all: -r requirements-dev.txt .
	.venv-newest/bin/$(PYTEST) --maxprocesses 1 $(NEWEST_TESTS)

# The README's install, with the versions that pip resolves today. With CUDA's libraries that takes 6 GB.
test-latest:
	rm -rf .venv-latest
	$(PYTHON) -m venv .venv-latest
	.venv-latest/bin/pip install --quiet --disable-pip-version-check '.[trl,lightning]' \
		$$(grep -E '^(pytest|hypothesis|zstandard)' requirements-dev.txt)
	.venv-latest/bin/$(PYTEST) --maxprocesses 5 $(LATEST_TESTS)
	rm -rf .venv-latest

lint: $(INSTALLED)
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports

environment: $(INSTALLED)

extra-environments: $(EXTRAS_INSTALLED) $(NODE_INSTALLED) $(PREVIOUS_INSTALLED)

$(INSTALLED): pyproject.toml requirements-dev.txt | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --only-binary :all: -r requirements-dev.txt -e .
	touch $@

$(BIN)/pip:
	$(PYTHON) -m venv .venv

$(EXTRAS_INSTALLED): pyproject.toml requirements-extras.txt | $(EXTRAS_BIN)/pip
	$(EXTRAS_BIN)/pip install --quiet --disable-pip-version-check -r requirements-extras.txt \
		-e '.[pytorch,huggingface,trl,lightning,flower]'
	touch $@

$(EXTRAS_BIN)/pip:
	$(PYTHON) -m venv .venv-extras

$(PREVIOUS_INSTALLED):
	rm -rf $(@D)
	$(PYTHON) -m venv $(@D)
	git archive --prefix source/ $(PREVIOUS_COMMIT) | tar -x -C $(@D)
	$(@D)/bin/pip install --quiet --disable-pip-version-check --only-binary :all: \
		-r $(@D)/source/requirements-dev.txt $(@D)/source
	touch $@

$(NODE_INSTALLED): examples/node-client/package-lock.json
	npm ci --prefix examples/node-client --no-audit --no-fund
