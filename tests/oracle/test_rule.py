"""The documented rule, its test vectors and the reference all agree."""

import math
import random
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from enbanc import reference
from enbanc.decoding import penalties
from enbanc.decoding.codes import fixed
from enbanc.domain.settings import Reconstruction, Settings
from enbanc.models.base import Model
from enbanc.models.firms import load_model
from enbanc.models.standins import build_standins, standin_tokenizer
from tests.oracle import rule, toys

PAGE = Path(__file__).parents[2] / "docs" / "decoding.md"


def vectors(heading: str) -> list[list[str]]:
    """The rows of the page's table that begins with this heading."""
    text = PAGE.read_text(encoding="utf-8").partition("## Test vectors")[2]
    lines = text[text.index(heading) :].partition("\n\n")[0].splitlines()[2:]
    assert lines
    return [[cell.strip("` ") for cell in line.strip("|").split("|")] for line in lines]


def oracle(
    models: Sequence[Model], weights: Sequence[float], prompt: list[int], settings: Settings
) -> list[int]:
    text = list(prompt)
    names = ("seed", "k", "reconstruction", "temperature", "top_p", "frequency_penalty", "presence_penalty")
    options = {name: getattr(settings, name) for name in names}
    for _ in range(settings.max_tokens):
        rows = [model.probabilities(-1, np.array(text, np.int32)).tolist() for model in models]
        options["output"] = text[len(prompt) :]
        text.append(rule.next_token(rows, weights, models[0].vocabulary.banned, len(text), **options))
    return text[len(prompt) :]


def test_the_vectors_of_rounding() -> None:
    for probability, code, mass in vectors("| p |"):
        assert (rule.code(float(probability)), rule.mass(float(probability))) == (int(code), int(mass))


def test_the_vectors_of_noise() -> None:
    for seed, position, token, temperature, key, position_key, draw, boost in vectors("| seed |"):
        assert rule.key(int(seed)) == int(key, 16)
        assert rule.position_key(int(seed), int(position)) == int(position_key, 16)
        assert rule.draw(int(position_key, 16), int(token)) == int(draw)
        assert rule.boost(int(draw), float(temperature)) == float(boost)


def test_the_vectors_of_whole_runs() -> None:
    models = [toys.constant("a", (0, 0, 1, 12, 8, 8, 2, 1)), toys.constant("b", (0, 0, 2, 2, 4, 3, 15, 6))]
    assert rule.units([1, 2]) == [1398101, 2796202]
    for reconstruction, k, temperature, top_p, tokens in vectors("| reconstruction |"):
        settings = Settings(
            seed=7,
            max_tokens=16,
            k=int(k),
            reconstruction=Reconstruction(reconstruction),
            temperature=float(temperature),
            top_p=float(top_p),
        )
        expected = [int(token) for token in tokens.split()]
        assert oracle(models, [1, 2], [1], settings) == expected
        assert list(reference.tokens(models, toys.roster_of(models, [1, 2]), [1], settings)) == expected


def test_the_vectors_of_penalties() -> None:
    for frequency, presence, count, drop, drawn, temperature, boost in vectors("| frequency |"):
        assert rule.drop(int(count), float(frequency), float(presence)) == int(drop)
        assert penalties.drop(int(count), fixed(float(frequency)), fixed(float(presence))) == int(drop)
        assert rule.boost(int(drawn), float(temperature), int(drop)) == float(boost)


def test_the_vectors_of_whole_runs_under_penalties() -> None:
    models = [toys.constant("a", (0, 0, 1, 12, 8, 8, 2, 1)), toys.constant("b", (0, 0, 2, 2, 4, 3, 15, 6))]
    for reconstruction, k, temperature, frequency, presence, tokens in vectors("| rule 2 under |"):
        settings = Settings(
            seed=7,
            max_tokens=16,
            k=int(k),
            reconstruction=Reconstruction(reconstruction),
            temperature=float(temperature),
            frequency_penalty=float(frequency),
            presence_penalty=float(presence),
            rule=2,
        )
        expected = [int(token) for token in tokens.split()]
        assert oracle(models, [1, 2], [1], settings) == expected
        assert list(reference.tokens(models, toys.roster_of(models, [1, 2]), [1], settings)) == expected


@pytest.mark.parametrize(
    ("frequency", "presence"), [(0.1, 0), (0, 2), (1.3, -0.4), (-0.5, 0.25), (0.0004, 0)]
)
def test_a_penalty_is_openais_on_the_logit(frequency: float, presence: float) -> None:
    for count in range(12):
        factor = rule.boost(0, 0, rule.drop(count, frequency, presence))
        assert factor == pytest.approx(math.exp(-count * frequency - (count > 0) * presence), rel=3e-4)


@pytest.mark.parametrize("penalised", [False, True])
@pytest.mark.parametrize("reconstruction", Reconstruction)
@pytest.mark.parametrize("shape", [*toys.SHAPES, "mixed"])
def test_the_reference_agrees_with_the_oracle(
    shape: str, reconstruction: Reconstruction, penalised: bool
) -> None:
    for case in range(40):
        choose = random.Random(f"{shape} {case}")
        size, firms = choose.choice([5, 9, 33, 70, 300]), choose.choice([1, 2, 3, 7])
        shapes = [choose.choice(list(toys.SHAPES)) if shape == "mixed" else shape for _ in range(firms)]
        models = [
            toys.chaotic(f"{case}/{firm}", size, each, banned_mass=case % 4 == 0)
            for firm, each in enumerate(shapes)
        ]
        weights = [choose.choice([1, 1, 0.1, 7.3, 1e-9]) for _ in models]
        settings = Settings(
            seed=choose.getrandbits(53),
            max_tokens=8,
            k=min(size, choose.choice([1, 2, 8, 64, size - 3, size - 2, size])),
            reconstruction=reconstruction,
            temperature=choose.choice([0, 1e-5, 0.3, 0.8, 1, 1.5, 2]),
            top_p=choose.choice([1, 1, 1, 0.99999, 0.9, 0.5, 1e-9]),
        )
        prompt = [1, *choose.choices(range(2, size), k=choose.randrange(4))]
        if penalised:
            frequency, presence = choose.choices([0, 1e-3, 0.3, 2, -0.3, -2], k=2)
            settings = replace(
                settings, frequency_penalty=frequency, presence_penalty=presence, rule=2, max_tokens=14
            )
        written = list(reference.tokens(models, toys.roster_of(models, weights), prompt, settings))
        assert written == oracle(models, weights, prompt, settings), (case, settings)


@pytest.mark.heavy
@pytest.mark.parametrize("reconstruction", Reconstruction)
def test_they_agree_on_the_stand_ins_and_their_32000_tokens(reconstruction: Reconstruction) -> None:
    models, weights = [load_model(folder) for folder in build_standins(3).firms], [1, 2, 4.5]
    tokenizer = standin_tokenizer()
    prompt = tokenizer.encode("The Licensee shall")
    for k, temperature, top_p in ((1, 1, 1), (8, 2, 1), (64, 0.8, 0.9), (32000, 2, 1)):
        settings = Settings(
            seed=k, max_tokens=5, k=k, reconstruction=reconstruction, temperature=temperature, top_p=top_p
        )
        written = reference.generate(models, toys.roster_of(models, weights), tokenizer, prompt, settings)
        assert written.tokens == oracle(models, weights, prompt, settings)
