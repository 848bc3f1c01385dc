import pytest

from enbanc.client import ClientError, prompts

UNTIDY = {
    "One \r\n\r\nTwo\t\r\n": "One\n\nTwo",
    "One\rTwo\vThree\fFour\x85Five\u2028Six": "One\nTwo\nThree\nFour\nFive\nSix",
    "\ufeff\n \n  (a)\u00a0the Licensee\u00a0 \n\n": "  (a)\u00a0the Licensee",
    "§ 4.2 “Énergie”  株式会社 🙂": "§ 4.2 “Énergie”  株式会社 🙂",
    "E\u0301nergie, 97 ㎡": "Énergie, 97 ㎡",
    " \n ": "",
}


@pytest.mark.parametrize(("untidy", "expected"), UNTIDY.items())
def test_tidying_leaves_the_words_alone(untidy: str, expected: str) -> None:
    assert prompts.tidy(untidy) == expected


def test_a_byte_order_mark_is_not_text() -> None:
    assert prompts.decode("Énergie".encode("utf-8-sig"), "a.txt") == "Énergie"


@pytest.mark.parametrize(
    ("encoding", "cause"), [("cp1252", "not UTF-8.*line 2"), ("utf-16", "not UTF-8"), ("utf-16-le", "UTF-16")]
)
def test_another_encoding_is_named_and_not_guessed(encoding: str, cause: str) -> None:
    with pytest.raises(ClientError, match=f"a.txt .*{cause}.*save it"):
        prompts.decode("The\n“Licensee”".encode(encoding), "a.txt")
