import json

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from enbanc.domain.request import MAX_SEED, Limits, RequestError, SessionRequest, parse_request, resolve
from enbanc.domain.roster import Member, Roster, Vocabulary

ROSTER = Roster((Member("firm-00", 1, "model"),), Vocabulary("bytes", 259, 2, (0, 1)), context=100)


def encode(text: str) -> list[int]:
    return [1, *(byte + 3 for byte in text.encode())]


def settle(body: bytes | dict, limits: Limits | None = None):
    body = body if isinstance(body, bytes) else json.dumps({"prompt": "a", **body}).encode()
    return resolve(parse_request(body), ROSTER, encode, limits)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        *(
            ("prompt", value)
            for value in (None, "", 7, [], [259], [-1], [1], [5, 2], ["a"], "\ud800", "a" * 99)
        ),
        *(("max_tokens", value) for value in (0, 99, 1.5, "8", True)),
        *(("seed", value) for value in (-1, MAX_SEED + 1, 10**40)),
        *(("temperature", value) for value in (-0.1, 2.1, float("nan"), float("inf"), 10**400)),
        *(("top_p", value) for value in (0, 1.1)),
        *(("k", value) for value in (0, 260)),
        *(("stop", value) for value in ("", [""], [1], ["a"] * 17, "a" * 257, ["\udc00"])),
        *(("rule", value) for value in (0, 2, 3, 4)),
        ("reconstruction", "best"),
        ("ignore_eos", "yes"),
        ("max_token", 5),
    ],
    ids=lambda value: ascii(value)[:20],
)
def test_a_bad_field_is_named(name: str, value: object) -> None:
    with pytest.raises(RequestError, match=name) as caught:
        settle({name: value})
    assert caught.value.param == name


@pytest.mark.parametrize(
    "body",
    [b"", b"[]", b"{", '{"prompt": "a"}'.encode("utf-16"), b"[" * 10**6, b'{"seed": ' + b"9" * 10**5 + b"}"],
    ids=["empty", "array", "cut short", "UTF-16", "deep", "long number"],
)
def test_a_body_that_is_no_json_object_is_refused(body: bytes) -> None:
    with pytest.raises(RequestError, match="body"):
        settle(body)


def test_a_byte_order_mark_and_nulls_change_nothing() -> None:
    plain = settle(b'{"prompt": "a", "seed": 1}')
    assert settle(b'\xef\xbb\xbf{"prompt": "a", "seed": 1, "stop": null, "top_p": null}\r\n') == plain


def test_defaults_shrink_to_fit_the_limits() -> None:
    _, used = settle({}, Limits(prompt_tokens=10, output_tokens=1000, k=1))
    assert (used.max_tokens, used.k) == (98, 1)


def test_a_prompt_of_token_ids_equals_its_text() -> None:
    assert settle({"prompt": [100]})[0] == settle({"prompt": [1, 100]})[0] == encode("a")


def test_an_automatic_seed_survives_floating_point() -> None:
    seeds = {settle({})[1].seed for _ in range(100)}
    assert len(seeds) == 100
    assert all(int(float(seed)) == seed for seed in seeds)


VALUES = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | st.text(st.characters(), max_size=5),
    lambda inner: st.lists(inner, max_size=3) | st.dictionaries(st.text(max_size=3), inner, max_size=2),
    max_leaves=5,
)


@settings(derandomize=True, max_examples=150, deadline=None)
@given(st.dictionaries(st.sampled_from(SessionRequest.__struct_fields__) | st.text(st.characters()), VALUES))
def test_any_body_is_either_usable_or_refused(fields: dict) -> None:
    try:
        outcome = settle(fields)
    except RequestError as error:
        outcome = str(error), error.param
    assert msgspec.json.encode(outcome)
