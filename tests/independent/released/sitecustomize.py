"""Python runs this at start-up in every node. It turns the chosen workers into an earlier release."""

import os
import sys
from pathlib import Path

settings = Path(sys.orig_argv[-1])
if sys.orig_argv[3:5] == ["worker", "--config"] and settings.stem in os.environ["OLD_SERVERS"].split():
    sys.path.insert(0, os.environ["OLD_SOURCE"])
    from enbanc.config import WorkerConfig

    lines = settings.read_text().splitlines(keepends=True)
    settings.write_text("".join(line for line in lines if line.split()[0] in WorkerConfig.__struct_fields__))
