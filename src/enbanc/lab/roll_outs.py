"""Models that were rolled out while a cluster ran, and that its next start must find."""

import contextlib
from pathlib import Path

import msgspec

from enbanc.config import read_toml
from enbanc.domain.roster import Roster
from enbanc.errors import Explained
from enbanc.lab.described import describe
from enbanc.lab.home import Home


def keep_rolled_out(home: Home, firm: int, settings: Path) -> None:
    """Link into the firm's folder each model that a worker's last settings list and a roster has.

    Each start writes those settings anew from that folder, which is also where the reference looks.
    """
    try:
        listed = msgspec.convert(read_toml(settings).get("models", []), list[str])
    except (Explained, msgspec.ValidationError):
        return
    own = home.firm(firm)
    for folder in (settings.parent / each for each in listed):
        if folder.match(f"firms/{own.name}/model*"):
            continue
        with contextlib.suppress(Explained, FileExistsError):
            [model] = describe([folder])
            if _seated(home).intersection(model.fingerprints):
                link = own / f"model-{model.fingerprints[0]}"
                if link.is_symlink() and not link.exists():
                    link.unlink()
                link.symlink_to(folder.resolve(), target_is_directory=True)


def _seated(home: Home) -> set[str]:
    rosters = (
        msgspec.json.decode(path.read_bytes(), type=Roster) for path in home.root.glob("rosters/*.json")
    )
    return {member.model for roster in rosters for member in roster.members}
