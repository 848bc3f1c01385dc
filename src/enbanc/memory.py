"""The allocator's settings for a node that makes and frees large arrays all the time."""

import asyncio
import ctypes
import gc
import platform
from typing import NoReturn

import psutil

_TRIM_THRESHOLD, _MMAP_MAX = -1, -4
_glibc = ctypes.CDLL(None) if platform.libc_ver()[0] == "glibc" else None


def keep_freed_memory() -> None:
    """Have glibc reuse large blocks. Mapping them afresh costs a page fault for every 4 KiB."""
    if _glibc:
        _glibc.mallopt(_MMAP_MAX, 0)
        _glibc.mallopt(_TRIM_THRESHOLD, 256 << 20)


async def return_freed_memory(every_s: float = 20) -> None:
    """Now and then give back what is kept, or the node would stay as large as its worst moment."""
    while _glibc:
        await asyncio.sleep(every_s)
        _glibc.malloc_trim(0)


async def collect_on_growth(growth: int = 96 << 20, every_s: float = 0.1) -> NoReturn:
    """Collect garbage whenever the process has grown by this many bytes.

    Python's own trigger counts objects. A cancelled request is a cycle of a few that can hold megabytes.
    """
    process = psutil.Process()
    least = process.memory_info().rss
    while True:
        await asyncio.sleep(every_s)
        least = min(least, resident := process.memory_info().rss)
        if resident > least + growth:
            gc.collect()
            if _glibc:
                _glibc.malloc_trim(0)
            least = process.memory_info().rss
