"""The Transformers back end gives no score from a state that was clipped, or has changed since."""

import numpy as np
import pytest

from enbanc.models.errors import ModelError
from enbanc.models.firms import load_model
from enbanc.worker import containment
from tests.models.tiny import TEXT, save_tiny
from tests.worker.summing import asking

pytest.importorskip("torch")
pytestmark = pytest.mark.heavy


def test_only_the_text_that_overflows_float16_fails(tmp_path):
    network, rare = save_tiny(tmp_path), 1
    network.model.embed_tokens.weight[:, 0] = 0
    network.model.embed_tokens.weight[rare, 0] = 5
    network.model.layers[0].self_attn.v_proj.weight[0, 0] = 1e5
    network.save_pretrained(tmp_path)
    model, texts = load_model(tmp_path), {1: TEXT[:9], 2: np.insert(TEXT[:9], 4, rare), 3: TEXT}
    assert containment.score(model, asking(texts))[1] == [1]
    with pytest.raises(ModelError, match="do not fit float16"):
        model.probabilities(4, texts[2])


@pytest.mark.parametrize("wide", [False, True])
def test_any_element_that_changes_in_a_cache_is_computed_again(tmp_path, wide):
    save_tiny(tmp_path)
    model = load_model(tmp_path).widened() if wide else load_model(tmp_path)
    right, cache = model.probabilities(1, TEXT), model._caches[1, False]
    for element in range(model._shape.state_elements):
        states = cache.states(slot := np.array([element % 69]))
        states[0, element] += 3
        cache.write(slot, states)
        np.testing.assert_array_equal(model.probabilities(1, TEXT), right)


def test_a_damaged_cache_is_not_handed_on(tmp_path):
    save_tiny(tmp_path)
    right = (model := load_model(tmp_path)).save(1, TEXT, 0)
    model._caches[1, False].write(np.array([40]), -right[40:41])
    with pytest.raises(ModelError, match="damaged"):
        model.save(1, TEXT, 35)
    np.testing.assert_array_equal(model.save(1, TEXT, 0), right)
