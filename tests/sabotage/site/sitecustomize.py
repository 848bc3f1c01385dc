"""Python runs this at start-up in every node of a sabotaged cluster. It applies the patches of its role."""

import os
import sys

if sys.orig_argv[1:3] == ["-m", "enbanc"] and sys.orig_argv[3] in ("coordinator", "gateway", "worker"):
    from tests.sabotage import builds, patches

    for name in os.environ["SABOTAGE_PATCHES"].split():
        if name.startswith((sys.orig_argv[3], "store")):
            (vars(patches) | vars(builds))[name](setattr)
