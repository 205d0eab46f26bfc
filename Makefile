PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed
# A test starts up to 20 processes, so more workers than this only slow each other down.
MAX_TEST_WORKERS ?= 8

.PHONY: demo test lint environment

demo: $(INSTALLED)
	$(BIN)/bodega demo

test: lint
	$(BIN)/pytest -n auto --maxprocesses $(MAX_TEST_WORKERS) --dist worksteal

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
