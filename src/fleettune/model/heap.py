"""Hints to the C library's allocator. Elsewhere than on glibc they do nothing."""

import ctypes

HUGE_PAGES = {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1:glibc.malloc.arena_max=1"}
"""The environment of a process that takes steps. Only the first arena grows by huge pages."""
MANY_ARENAS = {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}
"""The environment of a GPU's host, whose threads run on several cores at once, and would wait for one arena's lock."""
ONE_ARENA = {"GLIBC_TUNABLES": "glibc.malloc.arena_max=1"}
"""The environment of a process with a pool of threads, each of which would otherwise keep its freed memory."""

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_MMAP_MAX = -1, -3, -4
_LIBC = ctypes.CDLL(None)


def keep_freed_memory() -> None:
    """A pass frees memory that the next needs again. Left alone, glibc returns them, and every page faults anew."""
    if hasattr(_LIBC, "mallopt"):
        _LIBC.mallopt(_M_MMAP_MAX, 0)
        _LIBC.mallopt(_M_TRIM_THRESHOLD, -1)


def return_freed_memory() -> None:
    """Small freed blocks stay resident, and are of no use to large arrays."""
    if hasattr(_LIBC, "malloc_trim"):
        _LIBC.malloc_trim(0)


def map_large_blocks() -> None:
    """Left alone, glibc comes to put tensors of up to 32 MB in its heap, where the gaps between them stay resident."""
    if hasattr(_LIBC, "mallopt"):
        _LIBC.mallopt(_M_MMAP_THRESHOLD, 1 << 20)
