from tests.gateway.conftest import rig, tokenizer

__all__ = ["rig", "tokenizer"]
