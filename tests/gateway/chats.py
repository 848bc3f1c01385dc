"""A rig's roster with a chat template, and OpenAI's own client for it."""

from pathlib import Path

import openai
import tokenizers

from enbanc.domain.roster import Roster
from enbanc.domain.tokenizer import Tokenizer
from enbanc.models.card import load_tokenizer
from tests.gateway.rig import Rig
from tests.models.tiny import TEMPLATE, add_conventions, byte_level_tokenizer, save_tokenizer

_TURN = "<role>assistant\n{% endif %}"
THINKS = TEMPLATE.replace(
    _TURN, "<role>assistant\n<think>\n{{ '\\n</think>\\n\\n' if enable_thinking is false }}{% endif %}"
)
"""It opens a thought, and closes it again if thinking is off."""
MAY_THINK = TEMPLATE.replace(
    _TURN, "<role>assistant\n{{ '<think></think>' if enable_thinking is false }}{% endif %}"
)
"""Its models open their own thought."""


def chat_tokenizer(folder: Path, template: str = TEMPLATE, plain=(), special=()) -> Tokenizer:
    """`plain` and `special` are tokens to add."""
    extended = tokenizers.Tokenizer.from_str(byte_level_tokenizer())
    extended.add_tokens(list(plain))
    extended.add_special_tokens(list(special))
    add_conventions(save_tokenizer(folder, extended.to_str()), template)
    return load_tokenizer(folder)


def thinker(folder: Path, template: str = THINKS) -> Tokenizer:
    return chat_tokenizer(folder, template, plain=["<think>", "</think>"])


async def serve(rig: Rig, tokenizer: Tokenizer) -> None:
    puppet = rig.puppet
    puppet.tokenizer, puppet.roster = tokenizer, Roster(puppet.roster.members, tokenizer.vocabulary, 4096)
    await rig.store.rosters.add_tokenizer(tokenizer.fingerprint, tokenizer.to_bytes())
    await rig.store.rosters.add(puppet.roster)
    puppet.report([])


def stock_client(rig: Rig) -> openai.AsyncOpenAI:
    return openai.AsyncOpenAI(base_url=f"{rig.url}/v1", api_key=rig.user.key, max_retries=0)
