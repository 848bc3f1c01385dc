"""The link emulator: a TCP relay that delays, caps, counts and cuts the bytes between firms and coordinators."""
