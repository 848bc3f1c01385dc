"""The best mean speed that the conditions and the drafter allow, with no time lost in any program.

A tree of every node above some chance yields so many tokens for so many nodes, which the recording tells.
The firms take their injected time for those and for the prompts, in one group of sessions or in two that
overlap. A stalled firm changes some of the guesses made without it, and what was built on them is lost.
A firm's servers divide the sessions, and hide their stalls if a second one keeps a copy of each.
It takes what states its port can carry meanwhile, and reads the rest.
The slowest 1% cannot be faster than the mean.
"""

import itertools
import math
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F64, U16
from enbanc.lab.sim.world import Scenario

_BARS = np.geomspace(0.002, 0.98, 40)
_DEEPEST = 256
_BINS = 80


class Roofline(NamedTuple):
    """Seconds for each token of a session."""

    rounds_s: float
    rollbacks_s: float
    ends_s: float
    """A session's first round and the wait for its last commit, spread over its tokens."""

    @property
    def speed(self) -> float:
        return 1 / sum(self)


def roofline(scenario: Scenario, codes: U16, lanes: int, read: float, length: float) -> Roofline:
    """`read` is the prompt tokens that a firm reads for each one written, and `length` the mean output."""
    conditions, servers = scenario.conditions, min(scenario.conditions.servers(scenario.servers_per_firm))
    firms = conditions.firms
    scores = np.where(codes > 0, (1024 + (codes & 1023)) * 2.0 ** (codes >> 10), 0)
    parts = scores[: len(firms)] * np.array([firm.weight for firm in firms])[:, None, None]
    blend = parts.sum(axis=0)
    written = blend.argmax(axis=1)
    changed = np.array([np.mean((blend - part).argmax(axis=1) != written) for part in parts])
    shortest, longest = np.array([firm.stall_ms for firm in firms]).T / 1e3
    square_s2 = (shortest**2 + shortest * longest + longest**2) / 3
    pass_s, trip_s = max(f.pass_ms for f in firms) / 1e3, max(f.rtt_ms for f in firms) / 1e3
    token_s = max(firm.position_us for firm in firms) / 1e6
    state_s = max(max(firm.state_us for firm in firms) / 1e6, 1e-12)
    upload_s = len(firms) * scenario.costs.list_bytes * 8e-6 / (conditions.ingress_mbit_s or math.inf)

    options = []
    trees = [tree for drafted in scores[len(firms) :] for tree in _trees(_chances(drafted, written))]
    for (tokens, nodes), copies in itertools.product(trees, range(min(servers, 2))):
        work_s = lanes / servers * token_s * (nodes + read * tokens)
        copies_s = lanes / servers * token_s * copies * (1 + read) * tokens
        for groups in range(1, min(lanes, 2) + 1):
            round_s = max(
                _with_copies(groups * pass_s + work_s, copies_s, token_s / state_s),
                _with_copies(
                    trip_s + pass_s + work_s / groups, copies_s / groups, token_s / state_s / groups
                ),
                lanes * nodes * upload_s,
                1e-6,
            )
            stalls = np.array([firm.stall_rate * groups / round_s + firm.stalls_per_s for firm in firms])
            stalls *= not copies
            # A wrong guess is made at a random moment of a stall, and so is found S / 2 later on average.
            rollbacks_s = float(changed @ (stalls * square_s2 / 2))
            last_s = _longest_wait(stalls, shortest, longest)
            options.append(Roofline(round_s / tokens, rollbacks_s, (round_s / 2 + last_s) / length))
    return min(options, key=sum)


def _with_copies(round_s: float, reading_s: float, spared: float) -> float:
    """A round's length with the copies' reading, of which each second of the port spares `spared` seconds."""
    return max(round_s, (round_s + reading_s) / (1 + spared))


def _chances(drafted: F64, written: np.typing.NDArray[np.intp]) -> F64:
    """Each true token's chance: how often guesses with the same lead over their best rival are right."""
    second, best = np.sort(drafted, axis=1)[:, -2:].T[:, :, None]
    rival = np.where(drafted == best, second, best)
    lead = (drafted - rival) / np.maximum(drafted + rival, 1)
    bins = ((np.sign(lead) * np.sqrt(abs(lead)) + 1) / 2 * _BINS).astype(int)
    true = np.arange(drafted.shape[1]) == written[:, None]
    listed = drafted > 0
    rates = np.bincount(bins[listed], true[listed], _BINS + 1) / np.maximum(
        np.bincount(bins[listed], None, _BINS + 1), 1
    )
    return np.asarray((rates[bins] * listed)[true])


def _trees(chances: F64) -> list[tuple[float, float]]:
    """Tokens and nodes for each bar. A true prefix of chance p stands for 1 / p nodes that are as likely."""
    ahead = np.lib.stride_tricks.sliding_window_view(chances, min(_DEEPEST, len(chances)))[::16]
    likely = np.cumprod(ahead, axis=1).ravel()
    above = [likely[likely >= bar] for bar in _BARS]
    return [(1 + len(each) / len(ahead), 1 + float((1 / each).sum()) / len(ahead)) for each in above]


def _longest_wait(stalls: F64, shortest: F64, longest: F64) -> float:
    """The mean time until every stall under way has ended, given each firm's stalls a second."""
    times, step = np.linspace(0, longest.max(), 100, retstep=True)
    lengths = np.linspace(shortest, longest, 50)
    outlasting = np.maximum(lengths - times[:, None, None], 0).mean(axis=1) @ stalls
    return float((1 - np.exp(-outlasting)).sum() * step)
