PYTHON ?= python3
BIN := .venv/bin

.PHONY: install demo quick test lint promises bench gpu gpu-speed image arm proto rules-lock

install: .venv/installed

.venv/installed: pyproject.toml setup.py $(wildcard src/fleettune/model/kernels/native/*)
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --editable '.[server]'
	touch $@

.venv/installed-dev: .venv/installed
	$(BIN)/pip install --quiet --editable '.[dev]'
	touch $@

.venv-flower/installed: benchmarks/speed/flower-requirements.txt
	$(PYTHON) -m venv .venv-flower
	.venv-flower/bin/pip install --quiet --requirement $<
	touch $@

demo: install
	$(BIN)/fleettune demo

lint: .venv/installed-dev
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports --no-cache --no-logo

# Most tests wait more than they compute, so two cores take two at a time. A large machine is left room for their servers.
PYTEST := $(BIN)/pytest --numprocesses $$(( 2 + $$(nproc) / 5 )) --dist loadfile --no-loadscope-reorder

quick: .venv/installed-dev
	$(PYTEST) --quick --quiet

test: lint
	$(PYTEST)

SEED ?= 1

promises: .venv/installed-dev
	$(BIN)/python -m tests.promises run runs/promises-$(SEED) --seed $(SEED) $(OPTIONS)

bench: .venv/installed-dev .venv-flower/installed
	OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1 $(BIN)/python -m benchmarks.speed.table $(BENCH)

gpu: .venv/installed-dev
	$(BIN)/pytest tests/model/test_gpu.py
	$(BIN)/python -m benchmarks.quality.twin_nights $(OPTIONS)
	$(BIN)/python -m benchmarks.deployment.gpu_nights runs/gpu-$$(date +%s) $(OPTIONS)

gpu-speed: .venv/installed-dev
	$(BIN)/python -m benchmarks.speed.gpu runs/llama-1b

image: .venv/installed-dev
	$(BIN)/python -m benchmarks.deployment.image

arm: .venv/installed-dev
	OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1 $(BIN)/python -m benchmarks.deployment.arm

proto: .venv/installed-dev
	PATH=$(BIN):$$PATH python -m grpc_tools.protoc -Isrc --python_out=src --mypy_out=src src/fleettune/wire/fleet.proto

rules-lock: .venv/installed-dev
	$(BIN)/python -m tests.ledger.test_rules_version
