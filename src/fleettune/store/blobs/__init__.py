"""Blobs: immutable files named by their hash, which the store's nodes keep in a folder, a bucket or three copies."""

from fleettune.store.blobs.client import Blobs, key_of

__all__ = ["Blobs", "key_of"]
