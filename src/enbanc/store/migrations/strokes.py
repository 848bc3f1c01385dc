"""Part of version 6: a search takes ø for o, so the sessions that hold such a letter are indexed again."""

from enbanc.store.database import Migration

_HOLDS_ONE = " OR ".join(f"{{position}}(words, '{letter}') > 0" for letter in "øłđðħı")

STEPS: Migration = (
    f"UPDATE search_words SET words = NULL, block = -1 WHERE {_HOLDS_ONE}",
    """DELETE FROM search_blocks
       WHERE NOT EXISTS (SELECT 1 FROM search_words WHERE search_words.block = search_blocks.block)""",
)
