"""Emulated devices: the real program in a memory-capped process, with its troubles added around its link."""
