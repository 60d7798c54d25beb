"""Nights through proxies, from the image, and on ARM."""
