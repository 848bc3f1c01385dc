"""Rows that PostgreSQL has lost from its own tables, which describe ours and its built-in functions.

It has no inventory, but nearly every row there is named by another. A name that leads nowhere shows a loss.
"""

from collections.abc import AsyncIterator

from enbanc.store.database import Reader
from enbanc.store.integrity.inventory import Loss

_OURS = "to_regnamespace('enbanc')"
_BUILT_IN = "< 16384"
_HEAP = "ctid >= '(0,0)'"
"""It keeps a read off the indexes, which may still list what is lost."""
_DESCRIBED = f"SELECT objoid FROM pg_description WHERE classoid = '{{0}}'::regclass AND objoid {_BUILT_IN}"
_DEPENDENT = "SELECT objid FROM pg_depend WHERE classid = '{0}'::regclass"
_FAMILIES = f"SELECT oid FROM pg_opfamily WHERE oid {_BUILT_IN}"
_TABLES = f"SELECT oid FROM pg_class WHERE relnamespace = {_OURS}"
_NAMED = {
    "pg_class": ("oid", _DEPENDENT, "SELECT attrelid FROM pg_attribute"),
    "pg_attribute": ("attrelid, attnum", "SELECT oid, generate_series(1, relnatts) FROM pg_class"),
    "pg_attrdef": ("adrelid, adnum", "SELECT attrelid, attnum FROM pg_attribute WHERE atthasdef"),
    "pg_constraint": ("oid", _DEPENDENT),
    "pg_trigger": ("oid", _DEPENDENT),
    "pg_index": ("indexrelid", "SELECT oid FROM pg_class WHERE relkind = 'i'"),
    "pg_sequence": ("seqrelid", "SELECT oid FROM pg_class WHERE relkind = 'S'"),
    "pg_rewrite": ("ev_class", "SELECT oid FROM pg_class WHERE relkind = 'v'"),
    "pg_type": ("oid", _DEPENDENT, _DESCRIBED, "SELECT typarray FROM pg_type WHERE typarray <> 0"),
    "pg_language": ("oid", "SELECT prolang FROM pg_proc"),
    "pg_collation": ("oid", "SELECT typcollation FROM pg_type WHERE typcollation <> 0"),
    "pg_opclass": ("oid", "SELECT unnest(indclass) FROM pg_index"),
    "pg_amop": ("amopfamily", _FAMILIES),
    "pg_amproc": ("amprocfamily", _FAMILIES),
    "pg_opfamily": ("oid", "SELECT opcfamily FROM pg_opclass"),
    "pg_operator": ("oid", _DESCRIBED),
    "pg_aggregate": ("aggfnoid", "SELECT oid FROM pg_proc WHERE prokind = 'a'"),
    "pg_proc": (
        "oid",
        _DESCRIBED,
        """SELECT refobjid FROM pg_depend WHERE refclassid = 'pg_proc'::regclass
            AND classid <> 'pg_trigger'::regclass""",
    ),
    "pg_depend": ("objid", _TABLES, f"SELECT oid FROM pg_trigger WHERE tgrelid IN ({_TABLES})"),
}
"""By table: its key, and the queries for the keys that it must have. `catalogue.py` lists our functions."""


async def losses(postgres: Reader) -> AsyncIterator[list[Loss]]:
    for table, (key, *witnesses) in _NAMED.items():
        named = " UNION ALL ".join(each.format(table) for each in witnesses)
        if await postgres.read(f"{named} EXCEPT SELECT {key} FROM {table} WHERE {_HEAP} LIMIT 1"):
            yield [Loss("database", f"rows of {table}")]
