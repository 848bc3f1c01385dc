"""What must go with a row that is written off, lest it pass for whole or stay for ever."""

from enbanc.store.database import Database, Reader, Statement, same
from enbanc.store.integrity.inventory import Loss
from enbanc.store.tables import batch_ids
from enbanc.store.tables.erasures import Erasures

_PIECE_DIGITS, _RESULT_DIGITS = 9, 5
_ENTRY = f"FROM inventory WHERE {same('id', '$1')} AND kind ="


async def remove(database: Database, loss: Loss) -> None:
    kind, name = _whole(loss)
    if loss.kind == "files" and not batch_ids.source_of(name):
        await Erasures(database).erase(name)
    elif kind == "batches":  # An open one works a lost result out again.
        if loss.kind == kind or await database.read(
            f"SELECT 1 {_ENTRY} $2 AND finish_reason <> ''", name, kind
        ):
            await Erasures(database).forget_results(name)
    elif kind == "rosters":
        # An earlier roster must not become current unasked: it may seat a firm that has since been removed.
        was_current = f"(SELECT adopted {_ENTRY} 'rosters') > (SELECT max(adopted) FROM rosters)"
        await database.transact(
            Statement(f"UPDATE rosters SET adopted = 0 WHERE {was_current}", (name,)),
            Statement(
                f"UPDATE live SET finish_reason = 'roster_retired' WHERE {same('roster', '$1')}", (name,)
            ),
            lock=kind,
        )


async def owner(database: Reader, loss: Loss) -> str | None:
    kind, name = _whole(loss)
    return next((row[0] for row in await database.read(f"SELECT user_id {_ENTRY} $2", name, kind)), None)


def _whole(loss: Loss) -> tuple[str, str]:
    """The table and id of what it is a part of."""
    return {
        "file_pieces": ("files", loss.id[:-_PIECE_DIGITS]),
        "batch_results": ("batches", loss.id[:-_RESULT_DIGITS]),
        **dict.fromkeys(("pages", "live", "chunks"), ("sessions", loss.id)),
    }.get(loss.kind, loss)
