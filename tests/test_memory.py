import asyncio
import gc
import mmap
import platform
import weakref

import numpy as np
import psutil
import pytest

from enbanc.memory import collect_on_growth, keep_freed_memory, return_freed_memory

BURST = 128 << 20


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="other allocators are left alone")
async def test_the_memory_of_a_burst_is_kept_for_reuse_and_later_given_back():
    def resident():
        return psutil.Process().memory_info().rss

    keep_freed_memory()
    burst = [np.ones(BURST // 16, np.uint8) for _ in range(16)]
    highest = resident()
    del burst[::2]
    assert resident() > highest - BURST // 8

    returning = asyncio.create_task(return_freed_memory(every_s=0))
    for _ in range(3):
        await asyncio.sleep(0)
    returning.cancel()
    assert resident() < highest - BURST // 4
    assert all(block.all() for block in burst)


async def test_a_few_large_objects_in_a_cycle_are_collected():
    class Request:
        pass

    collecting = asyncio.create_task(collect_on_growth(BURST // 2, every_s=0))
    await asyncio.sleep(0)
    request = Request()
    request.body, request.task = mmap.mmap(-1, BURST), request
    request.body.write(bytes(BURST))
    gc.collect()  # it is now in the oldest generation, which is seldom visited
    alive = weakref.ref(request)
    del request
    for _ in range(3):
        await asyncio.sleep(0)
    collecting.cancel()
    assert alive() is None
