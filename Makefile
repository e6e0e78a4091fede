PYTHON ?= python3
BIN := .venv/bin
INSTALL := $(BIN)/python -m pip install --quiet --disable-pip-version-check --no-compile \
	--constraint requirements.lock --editable
BUILD_INPUTS := pyproject.toml requirements.lock
# pip compiles no editable source, and without bytecode each node process would compile it again.
COMPILE := $(BIN)/python -m compileall -q src
# pip would use one core for this. Like pip, it ignores the files that do not compile.
COMPILE_LIBRARIES := $(BIN)/python -W ignore -m compileall -qq -j 0 .venv/lib || true

.PHONY: install demo test lint format lock

install: .venv/installed
	@$(COMPILE)

demo: install
	@$(BIN)/riverbend demo

test: .venv/installed-test
	@$(COMPILE)
	$(BIN)/python -m tests.run $(PYTEST_ARGUMENTS)

lint: .venv/installed-test
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

format: .venv/installed-test
	$(BIN)/ruff check --fix .
	$(BIN)/ruff format .

# Pins the newest versions that pyproject.toml allows.
lock:
	$(PYTHON) -m venv --clear build/lock
	build/lock/bin/python -m pip install --quiet '.[test]'
	build/lock/bin/python -m pip freeze --exclude riverbend > requirements.lock

$(BIN)/python:
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or sys.exit("Riverbend requires Python 3.11 or later: run make PYTHON=python3.11")'
	$(PYTHON) -m venv .venv

.venv/installed: $(BUILD_INPUTS) | $(BIN)/python
	@echo "Installing Riverbend into .venv"
	@$(INSTALL) .
	@$(COMPILE_LIBRARIES)
	@touch $@

.venv/installed-test: $(BUILD_INPUTS) | $(BIN)/python
	@echo "Installing Riverbend and its test tools into .venv"
	@$(INSTALL) '.[test]'
	@$(COMPILE_LIBRARIES)
	@touch .venv/installed $@
