"""A tokenizer in outline: small enough for a link, and enough to tell a firm how its own differs."""

import msgspec

from enbanc.domain.tokenizer import Tokenizer, common_start


class Outline(msgspec.Struct, frozen=True):
    splitter: str
    size: int
    parts: dict[str, str]
    """A fingerprint for each part of the splitter."""
    opening: tuple[int, ...]
    ends: tuple[int, ...]
    template: str

    @staticmethod
    def of(tokenizer: Tokenizer) -> "Outline":
        size, ends = len(tokenizer.pieces), tokenizer.vocabulary.ends
        return Outline(
            tokenizer.splitter, size, tokenizer.parts, tuple(tokenizer.opening), ends, tokenizer.template
        )


def other_tokens(own: Outline, consortium: Outline) -> str:
    """Why a model with the first tokenizer cannot join the second's roster, or nothing if it can."""
    if own.splitter == consortium.splitter:
        return ""
    if own.size != consortium.size:
        return f"it has {own.size:,} tokens, and the consortium's has {consortium.size:,}"
    parts = sorted(
        name for name in own.parts | consortium.parts if own.parts.get(name) != consortium.parts.get(name)
    )
    where = f" in its {', '.join(parts)}" if parts else ""
    return f"it differs from the consortium's{where}; if the tokens are the same, copy the consortium's file"


def other_conventions(own: Outline, consortium: Outline) -> list[str]:
    """Sessions go by the consortium's, so these only mean that the model may have been tuned for others."""
    found = []
    if own.opening != consortium.opening:
        found.append(f"prompts will open with the tokens {list(consortium.opening)}, not {list(own.opening)}")
    if set(own.ends) != set(consortium.ends):
        found.append(f"texts will end at the tokens {list(consortium.ends)}, not {list(own.ends)}")
    if bool(own.template) != bool(consortium.template):
        found.append(f"only {'the model' if own.template else 'the consortium'} has a chat template")
    elif own.template != consortium.template:
        start = common_start(own.template, consortium.template)
        theirs, ours = (template[start:][:50] for template in (consortium.template, own.template))
        found.append(f"the consortium's chat template has {theirs!r} for {ours!r}")
    return found
