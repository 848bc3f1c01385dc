"""One of the three nodes of the replicated store: PostgreSQL, Patroni, etcd and their guard."""
