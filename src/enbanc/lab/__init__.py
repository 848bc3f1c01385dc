"""The local cluster and the instruments that measure it. Nothing but the commands imports it."""
