"""Times masking and reading files: `python -m enbanc.lab.study.masking_times [TEXT...]`.

With no file it masks prompts of `peak`, all at once and each for another user, so nothing is cached.
Each text file is a contract. It gets one instruction after another, and at last an edit in its middle.
"""

import asyncio
import contextlib
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import docx
import psutil

from enbanc.documents import read_document
from enbanc.domain.masks import RULE, Masking, Terms
from enbanc.gateway.masking.detector import Detector
from enbanc.lab.bench import builtin
from enbanc.lab.bench.workloads import Precedents
from enbanc.masking.match.hiding import Source, hide
from enbanc.masking.match.parties import ShortForms
from enbanc.masking.match.placeholders import kind_of
from enbanc.models.standins import held_out_documents, standin_tokenizer

_ESCAPES = {ord(sign): f"\\{sign}" for sign in "\\`*_[]<>#|~&=+-"}
_WARM_UP = "Jane Roe, on 020 7946 0000, loads the Casks."
_PROMPTS, _SEED = 400, 2


def _cpu_s() -> float:
    """With that of the processes that search for names."""
    return time.process_time() + sum(
        sum(x.cpu_times()[:2]) for x in psutil.Process().children(recursive=True)
    )


@contextlib.contextmanager
def _timed(what: str) -> Iterator[None]:
    began, used = time.perf_counter(), _cpu_s()
    yield
    print(f"{what:40} {time.perf_counter() - began:8.3f} s {_cpu_s() - used:8.3f} s of CPU")


async def _peak() -> None:
    load = builtin.generate("peak", _SEED, Precedents(held_out_documents(), standin_tokenizer()), _PROMPTS)
    prompts = [next(iter(load.requests(lane))).body["prompt"] for lane in range(_PROMPTS)]
    with contextlib.closing(Detector()) as detector:
        ordinary = await detector.ordinary()
        await detector.terms("", _WARM_UP)
        with _timed(f"{_PROMPTS} prompts: finding names"):
            found = await asyncio.gather(*(detector.terms(str(n), text) for n, text in enumerate(prompts)))
        with _timed(f"{_PROMPTS} prompts: matching and hiding"):
            for text, terms in zip(prompts, found, strict=True):
                hide([text], ShortForms(ordinary).added_to(terms.items()), Terms(), Source(), ordinary)


async def _mask(contract: str) -> None:
    detector, middle = Detector(), contract.index(" ", len(contract) // 2)
    ordinary = await detector.ordinary()
    await detector.terms("", _WARM_UP)
    edited = f"{contract[:middle]} and in no other case{contract[middle:]}"
    searched, offsets, source = None, None, Source()
    for request, text in {
        "first": f"{contract}\n\nDraft a clause that limits liability to the fees of a year.",
        "second": f"{contract}\n\nDraft a clause that lets either side end this on notice of ninety days, "
        "and says what is then owed for work that was done before.",
        "with a new name": f"{contract}\n\nDraft a clause that lets Quillon Ltd end this on notice.",
        "masked like it": f"{contract}\n\nDraft a clause on yearly audits of the supplier's books.",
        "edited": f"{edited}\n\nDraft a waiver of any claim that is not made within a year.",
    }.items():
        with _timed(f"{request}: finding names"):
            found = await detector.terms("", text)
        with _timed(f"{request}: matching and hiding"):
            forms = ShortForms(ordinary, offsets)
            inherited = forms.added_to((), [(mask.text, kind_of(mask.placeholder)) for mask in source.masks])
            kinds, source = forms.added_to(found.items()), source._replace(found=inherited)
            hidden = hide([text], kinds, Terms(), source, ordinary, earlier=searched)
        searched, offsets = hidden.searched, forms.offsets
        source = Source(hidden.masks, {}, hidden.texts) if request == "with a new name" else Source()
    with _timed(f"revealing {len(hidden.masks):,} placeholders"):
        assert Masking("", (), hidden.masks, Terms(), rule=RULE).reveal(hidden.texts[0]) == text
    detector.close()


def _read(contract: str, folder: Path) -> None:
    (folder / "a.txt").write_text(contract, encoding="utf-8")
    (folder / "a.md").write_text(contract.translate(_ESCAPES), encoding="utf-8")
    document = docx.Document()
    for text in contract.split("\n\n"):
        paragraph = document.add_paragraph()
        for at in range(0, len(text), 20):  # Word cuts edited text into short runs.
            paragraph.add_run(text[at : at + 20]).font.name = "Arial"
    document.save(str(folder / "a.docx"))
    for path in sorted(folder.iterdir()):
        with _timed(f"reading {path.suffix}"):
            read_document(path)


if __name__ == "__main__":
    if not sys.argv[1:]:
        asyncio.run(_peak())
    for name in sys.argv[1:]:
        print(name)
        asyncio.run(_mask(words := Path(name).read_text(encoding="utf-8")))
        with tempfile.TemporaryDirectory() as scratch:
            _read(words, Path(scratch))
