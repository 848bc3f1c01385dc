"""Families that firms tune, shrunk until a short text passes their windows, caps and original context."""

from tests.models.tiny import save_tiny

SHORT = 96
"""The original context, before LongRoPE or YaRN stretch it."""
_WINDOWS = {"layer_types": ["sliding_attention", "full_attention"], "sliding_window": 37, "head_dim": 12}
_GEMMA = {**_WINDOWS, "initializer_range": 0.1}  # or the check takes its loss for that of garbled weights
_EXPERTS = {"num_local_experts": 6, "num_experts_per_tok": 3}
_ORIGINAL = {"original_max_position_embeddings": SHORT}
_YARN = {"rope_type": "yarn", "rope_theta": 1e4, "factor": 16.0, **_ORIGINAL}
_LONG_ROPE = {"rope_type": "longrope", "rope_theta": 1e4, "partial_rotary_factor": 0.75, **_ORIGINAL}
_LONG_ROPE |= {
    "short_factor": [1.0, 1.0, 1.0, 1.1, 1.2, 1.3],
    "long_factor": [1.0, 1.5, 3.0, 9.0, 20.0, 40.0],
}
_LATENT = {"kv_lora_rank": 16, "q_lora_rank": 16, "qk_rope_head_dim": 8, "qk_nope_head_dim": 10}
_GROUPS = {"first_k_dense_replace": 1, "n_routed_experts": 8, "n_group": 2, "topk_group": 1}
FAMILIES = {
    "mistral": {"sliding_window": 3},  # shorter than a draft
    "gemma2": {**_GEMMA, "attn_logit_softcapping": 2.0, "query_pre_attn_scalar": 12},
    "gemma3": _GEMMA,
    "phi3": {"hidden_size": 96, "rope_parameters": _LONG_ROPE, **_ORIGINAL},  # as Phi-4-mini
    "qwen3_moe": {**_EXPERTS, "moe_intermediate_size": 40, "norm_topk_prob": True},
    "mixtral": _EXPERTS,
    "gpt_oss": {**_WINDOWS, **_EXPERTS, "rope_parameters": _YARN},
    "ministral3": {"head_dim": 12, "rope_parameters": {**_YARN, "llama_4_scaling_beta": 0.3}},
    "deepseek_v3": {
        **_LATENT,
        **_GROUPS,
        "v_head_dim": 40,
        "num_key_value_heads": 6,
        "num_experts_per_tok": 2,
        "moe_intermediate_size": 40,
    },
}


def save_family(folder, family):
    """Biases, sinks and norms start out plain, which would hide one that is skipped or mixed up."""
    import torch

    network = save_tiny(folder, family, **FAMILIES[family])
    network.set_attn_implementation("eager")
    for name, tensor in network.state_dict().items():
        if tensor.dim() == 1 or name.endswith("bias"):
            tensor += torch.randn_like(tensor) * (3 if name.endswith("sinks") else 0.2)
    network.save_pretrained(folder)
    return network
