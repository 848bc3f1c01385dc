"""Times a lawyer's usual requests as her history grows, on a running cluster of `enbanc up`.

python examples/response_times.py state/try
"""

import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import typer

from enbanc.client import Client
from enbanc.lab.manifest import read_manifest


def milliseconds(request: Callable[[], object]) -> str:
    times = []
    for _ in range(9):
        time.sleep(1)  # so that she stays within her share of the gateway
        began = time.perf_counter()
        request()
        times.append(time.perf_counter() - began)
    return f"{1000 * statistics.median(times):.0f}"


def main(directory: Path) -> None:
    manifest = read_manifest(directory)
    form = {"name": "Response times", "firm": "operator"}
    user = Client(manifest.url, manifest.admin_key).call("POST", "/v1/admin/users", dict, form)
    client = Client(manifest.url, user["key"])
    draft = client.generate("The Licensee shall", seed=1, max_tokens=4000, ignore_eos=True).id
    requests: dict[str, Callable[[], object]] = {
        "The first page of the history": lambda: client.call("GET", "/v1/sessions", dict),
        "All of the history": lambda: list(client.history()),
        "The draft": lambda: client.get(draft),
        "Its stream from token 2,000": lambda: list(client.stream(draft, 2000)),
        "Its provenance": lambda: client.provenance(draft),
        "Its export": lambda: client.export(draft),
    }

    def write(number: int) -> None:
        client.generate(f"Clause {number}. The Buyer shall", max_tokens=4, matter=f"Matter {number % 200}")

    columns = []
    for numbers in range(1, 10), range(10, 10_000):
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(write, numbers))
        columns.append([milliseconds(request) for request in requests.values()])
    print("| Median of nine, in ms | With 10 sessions | With 10,000 |\n| --- | --- | --- |")
    for row in zip(requests, *columns, strict=True):
        print(f"| {' | '.join(row)} |")


if __name__ == "__main__":
    typer.run(main)
