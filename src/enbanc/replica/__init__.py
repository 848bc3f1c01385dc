"""One of the nodes of the replicated store: PostgreSQL, Patroni, etcd and their guard."""
