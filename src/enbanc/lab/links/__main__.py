"""`python -m enbanc.lab.links CONFIG` runs the emulator until it is killed."""

import sys
from pathlib import Path

import msgspec

from enbanc.lab.links.emulator import Emulator, LinksConfig

Emulator(msgspec.json.decode(Path(sys.argv[1]).read_bytes(), type=LinksConfig)).run()
