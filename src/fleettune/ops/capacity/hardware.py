"""The servers that a plan assumes unless it is told otherwise, and the shape of a 1B model."""

from fleettune.model.config import ModelConfig

LLAMA_1B = ModelConfig(
    layers=16, width=2048, mlp_width=8192, heads=32, kv_heads=8, head_dim=64, vocab=128_256, eos_id=128_001
)

SMALL_MODEL_GFLOPS, CORE_GFLOPS, GPU_GFLOPS = 130.0, 400.0, 400_000.0
"""Useful rates. A core does less on the small model, whose products are too small to fill it.

A GPU's is that of the engine alone on an H200 (journal/gpu-on-the-worker.md). A night gets less."""
