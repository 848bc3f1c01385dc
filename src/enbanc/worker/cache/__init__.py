"""What a server's models have read, and who may reuse it. docs/prefix-cache.md has the whole picture."""

from enbanc.worker.cache.caches import Caches
from enbanc.worker.cache.chores import Chore, run_chores
from enbanc.worker.cache.shelf import Bounds

__all__ = ["Bounds", "Caches", "Chore", "run_chores"]
