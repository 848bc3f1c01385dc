"""Makes firms' LoRA adapters for a model from the hub, each from another firm's share of the stand-ins' text.

They are for trying real models. Each learns whole clauses and where they end, from an instruction if the
model has a chat template.
"""

import random
import re
import shutil
from collections.abc import Iterable, Iterator
from pathlib import Path

import huggingface_hub
import peft
import torch
import transformers

from enbanc.domain.tokenizer import Tokenizer
from enbanc.domain.turn import Turn
from enbanc.models.card import ModelError, load_tokenizer
from enbanc.models.standins import Progress, firm_documents

_FIRMS = 24
_CLAUSE = re.compile(
    r"^(?:\d+(?:\.\d+)*\.? )?(?P<heading>[A-Z][A-Za-z ]{5,40})"
    r"(?:[.:] |[.:]?\n\n)(?P<body>[A-Z].{150,1000}\.)$",
    re.MULTILINE,
)
_CLAUSES_A_STEP = 2
_UNSCORED = -100
"""Transformers' label for a token that adds nothing to the loss."""


def fetch(name: str, out: Path) -> Path:
    """Download the model into `out`/base, unless it is there. Only its weights and settings are fetched."""
    base = out / "base"
    if not base.exists():
        partial = out / ".base"
        try:
            huggingface_hub.snapshot_download(
                name,
                local_dir=partial,
                allow_patterns=["*.json", "*.jinja", "model*.safetensors"],
                ignore_patterns="*/*",
            )
        except Exception as error:  # the hub's client raises those of its HTTP library too
            raise ModelError(f"cannot fetch {name} from the model hub: {error}") from None
        partial.rename(base)
    return base


def adapters(base: Path, firms: int, steps: int, progress: Progress) -> list[Path]:
    """The folders of that many adapters, beside `base`. Those that exist are kept."""
    folders = [base.with_name(f"firm-{firm:02d}") for firm in range(firms)]
    for firm, folder in enumerate(folders):
        if not folder.exists():
            documents = firm_documents(max(firms, _FIRMS))[firm]
            examples = list(_examples(documents, load_tokenizer(base)))
            if not examples:
                raise ModelError(f"the text has no headed clauses for {folder.name}: ask for fewer firms")
            shutil.rmtree(partial := folder.with_name(f".{folder.name}"), ignore_errors=True)
            for done in _train(base, examples, steps, firm, partial):
                progress(f"Tuning {folder.name}", done, steps)
            partial.rename(folder)
    return folders


def _examples(documents: Iterable[str], tokenizer: Tokenizer) -> Iterator[tuple[list[int], list[int]]]:
    """For each clause with a heading, the tokens that ask for it and those to write."""
    clauses = dict.fromkeys(clause for document in documents for clause in _CLAUSE.findall(document))
    for heading, body in clauses:
        heading = heading.capitalize()
        if tokenizer.template:
            asked = [Turn("user", f"Draft a {heading.lower()} clause.")]
            prompt = tokenizer.encode_messages(asked)
            whole = tokenizer.encode_messages([*asked, Turn("assistant", f"{heading}. {body}")])
        else:
            prompt, whole = tokenizer.encode(f"{heading}."), tokenizer.encode(f"{heading}. {body}")
        yield prompt, [*whole[len(prompt) :], tokenizer.vocabulary.eos]


def _train(
    base: Path, examples: list[tuple[list[int], list[int]]], steps: int, seed: int, out: Path
) -> Iterator[int]:
    transformers.logging.disable_progress_bar()
    torch.manual_seed(seed)
    network = transformers.AutoModelForCausalLM.from_pretrained(base, dtype=torch.float32)
    network.name_or_path = f"../{base.name}"  # so that the folders can be moved together
    config = peft.LoraConfig(task_type="CAUSAL_LM", r=8, lora_alpha=16, target_modules="all-linear")
    network = peft.get_peft_model(network, config).train()
    optimizer = torch.optim.AdamW([each for each in network.parameters() if each.requires_grad], lr=5e-4)
    choose = random.Random(seed)
    for step in range(1, steps + 1):
        for prompt, answer in choose.choices(examples, k=_CLAUSES_A_STEP):
            labels = [_UNSCORED] * len(prompt) + answer
            network(torch.tensor([prompt + answer]), labels=torch.tensor([labels])).loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        yield step
    network.save_pretrained(out, save_embedding_layers=False)
