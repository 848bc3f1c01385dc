"""Keeps what is made from a model's weights from anybody who cannot read those weights."""

import contextlib
import os
import stat
from collections.abc import Iterable
from pathlib import Path

_ACCESS_LIST = "system.posix_acl_access"


def guard_like(made: Path, sources: Iterable[Path]) -> None:
    """Close the file or folder `made` to whoever cannot read all the files `sources`.

    A folder guards all that is under it, so each one above a source counts, unless it is above `made` too.
    """
    # A source may be a link into another folder, as in the Hugging Face cache.
    ends = [end.resolve() for source in sources for end in (source, source.parent)]
    steps = {step for end in ends for step in (end, *end.parents)} - set(made.resolve().parents)
    if not (guards := [step for step in steps if _is_guarded(step)]):
        return
    found = made.stat()
    owners, groups = {step.stat().st_uid for step in guards}, {_admitted_group(step) for step in guards}
    group = groups.pop() if len(groups) == 1 else None
    # Root often prepares a model for the worker's account, which must still be able to read it.
    owner = owners.pop() if len(owners) == 1 and found.st_uid == os.geteuid() == 0 else found.st_uid
    with contextlib.suppress(OSError):  # The group then gets no rights.
        os.chown(made, owner, found.st_gid if group is None else group)
    withheld = stat.S_IRWXO if made.stat().st_gid == group else stat.S_IRWXO | stat.S_IRWXG
    if found.st_mode & withheld:
        made.chmod(found.st_mode & ~withheld)


def _is_guarded(step: Path) -> bool:
    return _admitted_group(step) is None or not step.stat().st_mode & _right(step) & stat.S_IRWXO


def _admitted_group(step: Path) -> int | None:
    """Under an access list, the group's bits of the mode no longer say who may pass."""
    found, listed = step.stat(), hasattr(os, "listxattr") and _ACCESS_LIST in _attributes(step)
    return found.st_gid if found.st_mode & _right(step) & stat.S_IRWXG and not listed else None


def _attributes(step: Path) -> list[str]:
    try:
        return os.listxattr(step)
    except OSError:  # Its file system has none.
        return []


def _right(step: Path) -> int:
    return 0o111 if step.is_dir() else 0o444
