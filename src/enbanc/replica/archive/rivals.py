"""Tells an archive of a history that the store gave up, if its files could pass for the store's own.

Old disks can begin a timeline's number anew, and files of log and backups know a timeline only by that.
"""

from collections.abc import Iterable
from pathlib import Path

from enbanc.replica.election.timelines import History, is_history


def is_rival(archived: History, own: History) -> bool:
    """A branch with a lower number of its own is none: no restore reads its files."""
    shared = max({archived.timeline, *archived.forks} & {own.timeline, *own.forks}, default=1)
    earlier = {parent: end for parent, end in archived.forks.items() if parent < shared}
    trunk = archived._replace(timeline=shared, forks=earlier)
    return shared < own.timeline < archived.timeline or not trunk.leads_to(own)


def has_rival(files: Iterable[tuple[str, bytes]], own: History) -> bool:
    """`files` are the paths and contents of an archive's histories. A garbled one shows nothing."""
    sound = ((Path(path).stem, content.decode()) for path, content in files if is_history(content))
    return any(is_rival(History.parse(int(name, 16), text), own) for name, text in sound)
