"""How a folder stores a quantized tensor NAME: as NAME.codes and NAME.scales.

Along one axis, each BLOCK of weights has a bfloat16 scale. A weight is its scale times its code less half the
codes' range. Codes are unsigned bytes, or at 4 bits two to a byte, the first in the low nibble.
"""

from typing import NamedTuple

import torch
from torch import Tensor

from enbanc.models.hf.integer import BLOCK

CODES, SCALES = ".codes", ".scales"
_TRIALS = {8: (127.0, 126.5), 4: (8.0, 7.0, 7.25, 7.5, 7.75, 8.25, 8.5, 8.75, 9.0)}
"""How many steps from 0 a block's largest weight is put. The trial with the least squared error wins."""


class Form(NamedTuple):
    bits: int
    axis: int
    """That of the blocks, counted from the end."""

    @staticmethod
    def of(codes: Tensor, scales: Tensor) -> "Form | None":
        """None unless the two go together."""
        if (codes.dtype, scales.dtype) != (torch.uint8, torch.bfloat16) or scales.dim() < 2:
            return None
        forms = (Form(bits, axis) for bits in _TRIALS for axis in (-1, -2))
        return next(
            (each for each in forms if codes.shape == each.grown(scales, BLOCK * each.bits // 8)), None
        )

    def grown(self, scales: Tensor, by: int = BLOCK) -> tuple[int, ...]:
        """The shape that has `by` elements for each scale."""
        shape = list(scales.shape)
        shape[self.axis] *= by
        return tuple(shape)

    def unpacked(self, codes: Tensor) -> Tensor:
        """With a byte for each code."""
        if self.bits == 8:
            return codes
        along = codes.movedim(self.axis, -1).short()
        return (along & 15 | along >> 4 << 8).contiguous().view(torch.uint8).movedim(-1, self.axis)

    def dequantized(self, codes: Tensor, scales: Tensor) -> Tensor:
        steps = self.unpacked(codes).float().sub_(1 << self.bits - 1)
        return steps.mul_(scales.repeat_interleave(BLOCK, self.axis)).contiguous()

    def quantized(self, weights: Tensor) -> tuple[Tensor, Tensor]:
        """Codes and scales. A scale's sign puts the largest weight on the side that has one code more."""
        blocks = weights.movedim(self.axis, -1).float().contiguous().unflatten(-1, (-1, BLOCK))
        peak, half = blocks.gather(-1, blocks.abs().argmax(-1, keepdim=True)), 1 << self.bits - 1

        def steps(scales: Tensor) -> Tensor:
            return (blocks / scales).nan_to_num_(0).round_().clamp_(-half, half - 1)

        trials = torch.stack([(peak / -reach).bfloat16().float() for reach in _TRIALS[self.bits]])
        errors = torch.stack([steps(each).mul_(each).sub_(blocks).square_().sum(-1, True) for each in trials])
        scales = trials.gather(0, errors.min(0, keepdim=True).indices)[0]
        codes = (steps(scales) + half).byte().flatten(-2)
        codes = codes if self.bits == 8 else codes[..., ::2] | codes[..., 1::2] << 4
        return codes.movedim(-1, self.axis), scales[..., 0].bfloat16().movedim(-1, self.axis)
