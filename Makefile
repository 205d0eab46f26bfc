PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed
# A test starts up to 20 processes, so more workers than this only slow each other down.
MAX_TEST_WORKERS ?= 8

EXTRAS_BIN := .venv-extras/bin
EXTRAS_INSTALLED := .venv-extras/.installed
NODE_INSTALLED := examples/node-client/node_modules/.package-lock.json

.PHONY: demo test test-extras lint environment

demo: $(INSTALLED)
	$(BIN)/bodega demo

test: lint
	$(BIN)/pytest -n auto --maxprocesses $(MAX_TEST_WORKERS) --dist worksteal

# PyTorch, Hugging Face, Flower and the Node.js client. Flower pins other versions of our dependencies.
test-extras: $(EXTRAS_INSTALLED) $(NODE_INSTALLED)
	$(EXTRAS_BIN)/mypy --cache-dir .venv-extras/mypy-cache src/bodega/integrations
	BODEGA_REQUIRE_EXTRAS=1 $(EXTRAS_BIN)/pytest -n auto --maxprocesses 4 --dist loadfile tests/integrations

lint: $(INSTALLED)
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports

environment: $(INSTALLED)

$(INSTALLED): pyproject.toml requirements-dev.txt | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check -r requirements-dev.txt -e .
	touch $@

$(BIN)/pip:
	$(PYTHON) -m venv .venv

$(EXTRAS_INSTALLED): pyproject.toml requirements-extras.txt | $(EXTRAS_BIN)/pip
	$(EXTRAS_BIN)/pip install --quiet --disable-pip-version-check -r requirements-extras.txt \
		-e '.[pytorch,huggingface,flower]'
	touch $@

$(EXTRAS_BIN)/pip:
	$(PYTHON) -m venv .venv-extras

$(NODE_INSTALLED): examples/node-client/package-lock.json
	npm ci --prefix examples/node-client --no-audit --no-fund
