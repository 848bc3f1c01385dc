# LOSS-21: a refused restore had migrated its target

Its fix and test are with LOSS-13: [a restore changed its target before checking it](loss-13-two-restores.md).
