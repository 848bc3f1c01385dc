"""Stops a user whose Hides a restore may have lost, until she has been told."""

from enbanc.domain.request import RequestError
from enbanc.gateway.masking.masker import Context
from enbanc.store import Store
from enbanc.store.tables.forgotten import Forgotten
from enbanc.store.tables.scopes import NO_MATTER, is_matter

NOTICE = (
    "the store was restored from a backup, and terms that you hid since then may be forgotten. "
    "Nothing was sent to the firms. Check the masking, hide those terms again, and then send this again"
)
_NOT_IN_BULK = ", first as a draft of its own: until then, prefills and batches' lines are refused"


async def require_told(store: Store, context: Context, *, has_mask: bool, is_seen: bool) -> None:
    """The refusal `is_seen` unless it goes to a prefill or a batch's line. Only then does it tell her.

    A restore has everybody masked for a time. That alone must not fail the batches of those who hide nothing.
    """
    may_hide = has_mask or (context.mask and context.scope(NO_MATTER).revision)
    if not (context.read.era and (may_hide or is_matter(context.own) or context.sources.sessions)):
        return  # It has `mask: false`, the store was never restored, or it has nothing to do with masking.
    if await Forgotten(store.database).is_news_to(context.user, telling=is_seen):
        raise RequestError(NOTICE if is_seen else NOTICE + _NOT_IN_BULK, "mask")
