"""The link emulator: a TCP relay that delays, caps, counts and cuts the traffic of each firm."""
