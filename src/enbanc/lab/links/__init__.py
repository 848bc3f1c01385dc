"""The link emulator: a proxy that delays, caps, counts and cuts the traffic of each firm."""
