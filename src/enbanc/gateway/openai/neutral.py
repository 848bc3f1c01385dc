"""The parameters of OpenAI and vLLM that we do not have, and the values at which they ask for nothing.

Clients send such values unasked. Any other value is refused by name, as is any other parameter.
"""

from collections.abc import Mapping
from typing import TypeAlias

import msgspec

from enbanc.domain.request import RequestError

Neutral: TypeAlias = "tuple[object, ...] | type | Mapping[str, Neutral]"
"""The values themselves, or a type of which any value will do, or the same for each field of an object."""

_OPENAI: dict[str, Neutral] = {
    **dict.fromkeys(["context_management", "functions", "tools"], ([],)),
    **dict.fromkeys(["best_of", "n"], (1,)),
    **dict.fromkeys(["echo", "logprobs"], (False,)),
    **dict.fromkeys(["function_call", "tool_choice"], ("none", "auto")),
    **dict.fromkeys(["logit_bias", "metadata"], ({},)),
    "include": ([], ["reasoning.encrypted_content"]),  # No thought need be passed back.
    "max_tool_calls": int,
    "modalities": (["text"],),
    "parallel_tool_calls": bool,
    "prompt_cache_options": {"mode": ("implicit",)},
    "prompt_cache_retention": ("in_memory", "in-memory"),
    "reasoning": {"summary": ("auto",)},  # The thought comes whole. Its `effort` is `reasoning_effort`.
    "store": (True,),
    "suffix": ("",),
    "text": {"verbosity": ("medium",)},  # Its `format` is `response_format`.
    "top_logprobs": (0,),
    "truncation": ("disabled",),
    "verbosity": ("medium",),
}
_VLLM_SWITCHES = """
    early_stopping enable_response_messages include_stop_str_in_output return_mm_kwargs return_prompt_text
    return_token_ids return_token_offsets return_tokens_as_token_ids return_weight_versions use_beam_search
    watermarking
"""
_VLLM_LISTS = "documents logits_processors logprob_token_ids previous_input_messages stop_token_ids"
_VLLM_OBJECTS = """
    ec_transfer_params kv_transfer_params media_io_kwargs mm_processor_kwargs vllm_xargs
"""
_VLLM: dict[str, Neutral] = {
    **dict.fromkeys(_VLLM_SWITCHES.split(), (False,)),
    **dict.fromkeys(_VLLM_LISTS.split(), ([],)),
    **{name: {} for name in _VLLM_OBJECTS.split()},
    **dict.fromkeys(["min_p", "min_tokens", "priority", "routed_experts_prompt_start"], (0,)),
    **dict.fromkeys(["length_penalty", "repetition_penalty", "stream_interval"], (1,)),
    **dict.fromkeys(["request_id", "session_id"], str),
    "mm_payload": ("tensors",),
    "repetition_detection": dict.fromkeys(["max_pattern_size", "min_pattern_size", "min_count"], (0,)),
    "skip_special_tokens": (True,),
    "spaces_between_special_tokens": bool,
    "thinking_token_budget": (-1,),
    "top_k": (0, -1),
    "truncation_side": ("left", "right"),
}


def without_neutral(fields: dict[str, object], own: tuple[str, ...]) -> dict[str, object]:
    """Raises RequestError for a value that asks for something. `own` are the parameters of the route."""
    table = {name: each for name, each in (_OPENAI | _VLLM | _of_prompt(fields)).items() if name not in own}
    for name in sorted(table.keys() & fields.keys()):
        if not _asks_nothing(fields[name], table[name]):
            example = msgspec.json.encode(_example(table[name])).decode()
            message = f"{name} is not supported; leave it out or send {example}"
            raise RequestError(message, name, "unsupported_parameter")
    return {name: value for name, value in fields.items() if name not in table}


def _of_prompt(fields: dict[str, object]) -> dict[str, Neutral]:
    """vLLM's switches for making the prompt. They ask for nothing if they say what is done anyway."""
    messages = fields.get("messages")
    last = messages[-1] if isinstance(messages, list) and messages else None
    goes_on = isinstance(last, dict) and last.get("role") == "assistant"
    return {
        "add_special_tokens": (messages is None,),
        "add_generation_prompt": (not goes_on,),
        "continue_final_message": (goes_on,),
    }


def _asks_nothing(value: object, neutral: Neutral) -> bool:
    if isinstance(neutral, type):
        return type(value) is neutral
    if isinstance(neutral, tuple):  # To Python 0 is False, but `logprobs: 0` asks for the chosen token's.
        return any(value == one and isinstance(value, bool) == isinstance(one, bool) for one in neutral)
    return isinstance(value, dict) and all(
        each is None or _asks_nothing(each, neutral.get(name, ())) for name, each in value.items()
    )


def _example(neutral: Neutral) -> object:
    if isinstance(neutral, type):
        return neutral()
    if isinstance(neutral, tuple):
        return neutral[0]
    return {name: _example(each) for name, each in neutral.items()}
