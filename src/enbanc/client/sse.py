"""Reading the gateway's server-sent events, with no socket."""


class EventReader:
    """Takes a stream in pieces of any size. The gateway writes an event's data on one line."""

    def __init__(self) -> None:
        self._rest = self._name = self._data = b""

    def feed(self, piece: bytes) -> list[tuple[bytes, bytes]]:
        """The name and data of each event that `piece` completes. A heartbeat has neither."""
        *lines, self._rest = (self._rest + piece).split(b"\n")
        events = []
        for line in lines:
            if line.startswith(b"data:"):
                self._data = line[5:].strip()
            elif line.startswith(b"event:"):
                self._name = line[6:].strip()
            elif line in (b"", b"\r"):
                events.append((self._name, self._data))
                self._name = self._data = b""
        return events
