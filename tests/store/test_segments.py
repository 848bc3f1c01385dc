"""Tokens and provenance as they lie on disk."""

import random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from enbanc.store.tables import segments

RELEASED = {
    "020003002007000800": [[0, 0, 0], [0, 0, 0]],
    "02000300210700080011": [[0, 1, 0], [0, 0, 1]],
    "0200030024070008000f0123": [[0, 15, 0], [1, 2, 3]],
    "020003002807000800001d00ff0203": [[0, 29, 0], [255, 2, 3]],
}
"""Tokens 7 and 8 as schemas 1 to 8 stored them, with each number of bits, and their servers."""


def rows_of(data: bytes) -> list[bytes]:
    return [span.servers for span in segments.spans(data) for _ in range(span.count)]


@pytest.mark.parametrize("stored", RELEASED)
def test_a_released_segment_reads_whole_and_can_be_continued(stored: str) -> None:
    data, rows = bytes.fromhex(stored), list(map(bytes, RELEASED[stored]))
    assert (segments.tokens(data), rows_of(data)) == ([7, 8], rows)
    more = [rows[-1]] * 20 + [b"\1\2\xc8"]
    data += segments.pack_after(segments.last_servers(data), range(21), b"".join(more)).segment
    assert (segments.tokens(data), rows_of(data)) == ([7, 8, *range(21)], rows + more)


@given(
    seed=st.integers(0, 2**32),
    firms=st.sampled_from([1, 2, 3, 24, 96]),
    numbers=st.sampled_from([1, 2, 16, 17, 256]),
    moves=st.sampled_from([0, 0.002, 0.05, 1]),
)
def test_every_page_reads_by_itself_and_no_segment_outgrows_its_matrix(
    seed: int, firms: int, numbers: int, moves: float
) -> None:
    rng, pages = random.Random(seed), [(b"", [], [])]
    row, before = bytes(rng.randrange(numbers) for _ in range(firms)), b""
    for _ in range(30):
        most = 800 if rng.random() < 0.01 else 5
        tokens = [rng.randrange(rng.choice([32000, 200000])) for _ in range(rng.randint(0, most))]
        rows = [
            row := bytes(rng.randrange(numbers) if rng.random() < moves else x for x in row) for _ in tokens
        ]
        opening, segment = segments.pack_after(before, tokens, b"".join(rows))
        assert len(segment) <= len(segments.pack(tokens, b"".join(rows)))
        data, earlier_tokens, earlier_rows = pages[-1]
        pages[-1] = (data or opening) + segment, earlier_tokens + tokens, earlier_rows + rows
        before = row if tokens and rng.random() < 0.9 else b""
        pages += [(b"", [], [])] * (rng.random() < 0.2)
    whole = b"".join(x[0] for x in pages), *([y for x in pages for y in x[n]] for n in (1, 2))
    for data, tokens, rows in *pages, whole:
        assert (segments.tokens(data), rows_of(data)) == (tokens, rows)
        assert segments.last_servers(data) == b"".join(rows[-1:])


def test_a_backlog_with_more_cells_than_a_change_can_name_reads_whole() -> None:
    rows = [bytes([40] * 96)] * 700 + [bytes([41] * 96)]
    assert rows_of(b"".join(segments.pack_after(rows[0], range(701), b"".join(rows)))) == rows


def test_changes_without_their_opening_are_no_provenance() -> None:
    with pytest.raises(ValueError, match="changes to nothing"):
        segments.spans(segments.pack_after(b"\20\21", [7], b"\20\21").segment)
