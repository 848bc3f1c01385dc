"""The allocator's settings for a node that makes and frees large arrays all the time."""

import asyncio
import ctypes
import platform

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
