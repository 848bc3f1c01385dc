"""A study's plots, at one temperature."""

from collections.abc import Callable, Sequence
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, PercentFormatter

from enbanc.domain.settings import Reconstruction
from enbanc.lab.study.compression import TrialResult

_Column = Callable[[TrialResult], float]
_STYLES = {
    Reconstruction.EXACT: ("#0072b2", "o"),
    Reconstruction.RENORMALIZE: ("#d55e00", "s"),
    Reconstruction.UNIFORM: ("#009e73", "^"),
}


def _k(found: TrialResult) -> float:
    return found.trial.k


def _lines(axes: Axes, findings: Sequence[TrialResult], x: _Column, y: _Column, line: str = "-") -> None:
    for reconstruction, (colour, marker) in _STYLES.items():
        series = [found for found in findings if found.trial.reconstruction == reconstruction]
        xs, ys = list(map(x, series)), list(map(y, series))
        label = reconstruction.value if line == "-" else None
        axes.plot(xs, ys, line, color=colour, marker=marker, markersize=4, label=label)


def _by_k(axes: Axes, findings: Sequence[TrialResult], title: str, y: _Column) -> None:
    _lines(axes, findings, _k, y)
    axes.set(title=title, xlabel="K", xscale="log")
    ks = sorted({found.trial.k for found in findings})
    axes.set_xticks(ks, map(str, ks))
    axes.set_xticks([], minor=True)


def _fidelity(left: Axes, right: Axes, findings: Sequence[TrialResult]) -> None:
    _lines(left, findings, lambda found: found.bytes_per_token, lambda found: found.effects.skew)
    left.set(title="Skew from the full blend", xlabel="Bytes a token", xscale="log")
    left.xaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    left.xaxis.set_major_formatter("{x:,.0f}")
    left.set_xticks([], minor=True)
    _by_k(right, findings, "Junk tokens", lambda found: found.effects.junk)
    right.yaxis.set_major_formatter(PercentFormatter(1))


def _speed(left: Axes, right: Axes, findings: Sequence[TrialResult]) -> None:
    _by_k(left, findings, "Accept if equal (dotted: ratio test)", lambda found: found.effects.accept_if_equal)
    _lines(left, findings, _k, lambda found: found.effects.ratio_test, ":")
    _by_k(right, findings, "Tokens a round", lambda found: found.tokens_per_round)


def draw(findings: Sequence[TrialResult], folder: Path) -> None:
    """Write fidelity.png and speed.png, for the temperature nearest to 1."""
    temperature = min((found.trial.temperature for found in findings), key=lambda value: abs(value - 1))
    shown = [found for found in findings if found.trial.temperature == temperature]
    for name, fill in ("fidelity", _fidelity), ("speed", _speed):
        figure = Figure((9, 3.6), layout="constrained")
        left, right = figure.subplots(1, 2)
        fill(left, right, shown)
        left.yaxis.set_major_formatter(PercentFormatter(1))
        left.legend(title=f"Temperature {temperature:g}", frameon=False)
        for axes in left, right:
            axes.grid(alpha=0.25)
            axes.spines[["top", "right"]].set_visible(False)
        figure.savefig(folder / f"{name}.png", dpi=110)
