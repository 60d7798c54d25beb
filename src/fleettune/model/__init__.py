"""Layers, adapters, the two halves of a step and tensor codecs: arithmetic only."""
