"""Make a few small fine-tunes of one Transformers model, each on another firm's share of the stand-in text.

They are for trying the Transformers back end. docs/models.md shows how to serve them.
"""

import shutil
from pathlib import Path

import huggingface_hub
import tokenizers
import torch
import transformers
import typer

from enbanc.models.standins import firm_documents


def main(
    out: Path, base: str = "HuggingFaceTB/SmolLM2-135M", firms: int = 3, steps: int = 40, tokens: int = 256
) -> None:
    source = Path(huggingface_hub.snapshot_download(base, local_dir=out / "base"))
    tokenizer = tokenizers.Tokenizer.from_file(str(source / "tokenizer.json"))
    for firm, documents in enumerate(firm_documents(24)[:firms]):
        torch.manual_seed(firm)
        text = torch.tensor([token for split in tokenizer.encode_batch(documents) for token in split.ids])
        model = transformers.AutoModelForCausalLM.from_pretrained(source, dtype=torch.float32).train()
        optimizer = torch.optim.AdamW(model.parameters(), lr=1e-4)
        for step in range(1, steps + 1):
            batch = text[torch.randint(len(text) - tokens, (2, 1)) + torch.arange(tokens)]
            loss = model(batch, labels=batch).loss
            loss.backward()
            optimizer.step()
            optimizer.zero_grad()
            if step % 10 == 0:
                print(f"firm {firm}, step {step}: loss {loss.item():.2f}", flush=True)
        model.to(torch.bfloat16).save_pretrained(out / f"firm-{firm:02d}")
        # Saving a tokenizer through Transformers can rewrite how it splits text.
        shutil.copy(source / "tokenizer.json", out / f"firm-{firm:02d}")


if __name__ == "__main__":
    typer.run(main)
