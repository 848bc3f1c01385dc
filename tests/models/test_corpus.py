import numpy as np
import pytest

from enbanc.models import corpus
from enbanc.models.card import ModelError


def random_texts(count, size=1000):
    return list(np.random.default_rng(1).integers(3, 32000, (count, size), np.int32))


def test_hard_wrapped_lines_are_joined_and_paragraphs_kept():
    assert corpus.unwrap("\n  One\r\n   two.\n \n\n\tThree  four\n") == "One two.\n\nThree four"


def test_a_cluster_follows_chains_of_near_copies_and_quotations():
    a, b, c, d, other = random_texts(5)
    texts = [other, np.r_[a, b, c], np.r_[b, c, d], d, np.r_[a[:100], other[::-1]]]
    assert corpus.near_copies(texts).tolist() == [0, 1, 1, 1, 4]


def test_near_copies_are_held_out_together():
    tokens = [version for text in random_texts(100) for version in (text, np.r_[text[:900], text[:100]])]
    split = corpus.split([corpus.Document(str(index), "", "") for index in range(200)], tokens)
    assert [len(part) for part in split] == [8, 60, 132]
    assert sorted(split.held_out + split.public + split.private) == list(range(200))
    assert {index ^ 1 for index in split.held_out} == set(split.held_out)


def test_an_owners_documents_go_to_one_firm():
    documents = [(f"owner {owner}", np.full(10 + owner, owner)) for owner in range(9) for _ in range(3)]
    owners = [{int(text[0]) for text in hand} for hand in corpus.deal(documents, 3)]
    assert [len(own) for own in owners] == [3, 3, 3]
    assert set.union(*owners) == set(range(9))
    with pytest.raises(ModelError, match="1 to 9 firms, not 10"):
        corpus.deal(documents, 10)
