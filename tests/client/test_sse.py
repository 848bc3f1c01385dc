import pytest

from enbanc.client.sse import EventReader

STREAM = (
    'id: 1\nevent: commit\ndata: {"text":"é"}\n\n: waiting\n\nevent: done\ndata: {}\n\nevent: cut\ndata: {}\n'
)


@pytest.mark.parametrize("line_end", ["\n", "\r\n"])
def test_only_whole_events_come_wherever_the_stream_is_cut(line_end: str) -> None:
    stream = STREAM.replace("\n", line_end).encode()
    for cut in range(len(stream)):
        reader = EventReader()
        events = reader.feed(stream[:cut]) + reader.feed(stream[cut:])
        assert events == [(b"commit", '{"text":"é"}'.encode()), (b"", b""), (b"done", b"{}")]
