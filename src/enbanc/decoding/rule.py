"""A session's settings as the integers that the kernels take."""

from typing import NamedTuple

from enbanc.decoding import blend
from enbanc.decoding.codes import fixed
from enbanc.decoding.noise import session_key
from enbanc.domain.settings import RULES, Reconstruction, Settings

_MODES = {
    Reconstruction.EXACT: blend.EXACT,
    Reconstruction.RENORMALIZE: blend.RENORMALIZE,
    Reconstruction.UNIFORM: blend.UNIFORM,
}


class Rule(NamedTuple):
    mode: int
    k: int
    top_p: int
    key: int
    heat: int
    frequency: int
    presence: int

    @classmethod
    def of(cls, settings: Settings, size: int) -> "Rule":
        """The rule for `settings` over a vocabulary of `size` tokens."""
        if settings.rule not in RULES:
            raise ValueError(f"this release cannot decode by rule {settings.rule}")
        return cls(
            mode=_MODES[settings.reconstruction],
            k=min(settings.k, size),
            top_p=fixed(settings.top_p),
            key=session_key(settings.seed),
            heat=fixed(settings.temperature),
            frequency=fixed(settings.frequency_penalty),
            presence=fixed(settings.presence_penalty),
        )
