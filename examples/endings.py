"""Measure how many drafts end by themselves and how many loop, on a cluster that `enbanc up` runs.

It chose the page's defaults (journal/penalties.md). Run it to see what suits your own roster.
"""

import statistics
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import typer

from enbanc.cli.remote import connect
from enbanc.client import Client, Session

HEADINGS = [
    "Confidentiality", "Limitation of liability", "Termination", "Governing law", "Indemnity", "Assignment",
    "Warranty", "Notices", "Severability", "Force majeure", "Payment", "Entire agreement",
]  # fmt: skip
PENALTIES = [(0.0, 0.0), (0.1, 0.0), (0.2, 0.0), (0.4, 0.0), (0.8, 0.0), (0.0, 0.6)]


def loops(text: str) -> bool:
    """Whether some run of six words comes three times."""
    words = text.lower().split()
    return max(Counter(zip(*(words[at:] for at in range(6)), strict=False)).values(), default=0) >= 3


def short_words(text: str) -> float:
    """The share of a few words that all legal prose needs. A penalty that is too high drives them out."""
    words = text.lower().split()
    return sum(word in ("the", "of", "to", "or", "and", "any", "in") for word in words) / max(len(words), 1)


def drafts(client: Client, instruct: bool, seeds: int, **options: object) -> list[Session]:
    def write(number: int) -> Session:
        heading = HEADINGS[number % len(HEADINGS)]
        asked = [{"role": "user", "content": f"Draft a {heading.lower()} clause."}]
        return client.generate(asked if instruct else f"{heading}.", seed=number, **options)

    with ThreadPoolExecutor(len(HEADINGS)) as pool:
        return list(pool.map(write, range(seeds * len(HEADINGS))))


def main(
    directory: Path,
    instruct: bool = False,
    temperature: float = 0.7,
    max_tokens: int = 480,
    seeds: int = 2,
    stop_at_clause_end: bool = False,
) -> None:
    client = connect(None, None, None, directory)
    print("| Frequency | Presence | Drafts | End | Loop | Median words | Short words |")
    for frequency, presence in PENALTIES:
        written = drafts(
            client,
            instruct,
            seeds,
            temperature=temperature,
            max_tokens=max_tokens,
            frequency_penalty=frequency,
            presence_penalty=presence,
            stop_at_clause_end=stop_at_clause_end,
        )
        texts, ended = [each.text for each in written], sum(each.finish_reason == "stop" for each in written)
        words = statistics.median(len(text.split()) for text in texts)
        row = frequency, presence, len(texts), ended, sum(map(loops, texts)), words
        print("|", " | ".join(map(str, row)), f"| {short_words(' '.join(texts)):.0%} |", flush=True)


if __name__ == "__main__":
    typer.run(main)
