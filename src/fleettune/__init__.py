"""Fleettune: overnight split fine-tuning across a fleet of edge devices."""
