import json
import os
import types

T = types.SimpleNamespace(
    **{
        **dict(
            quorum=0.16,
            keep=0.3,
            kappa=2.2,
            gamma=6.0,
            tick=0.008,
            floor=0.012,
            ceil=0.55,
            tail=3.0,
            clock=0.75, pre=0.6,
            read=0.06,
        ),
        **json.loads(os.environ.get("TUNE", "{}")),
    }
)
